"""The records by which a saved file passes from one agent to another, on a `Line`."""

from msgspec import Struct

from qshard.storage.saved_files import SavedFile

PIECE, PROBLEM = 0, 1
"""The first byte of an answer: the file's next bytes follow, or else why no more will."""


class FileRequest(Struct, frozen=True):
    """Asks for one file of a run. Another request may follow its last piece."""

    run: str
    file: SavedFile
