"""The messages by which a saved file passes from one agent to another."""

from msgspec import Struct

from qshard.storage.saved_files import SavedFile


class FileRequest(Struct, frozen=True, tag=True):
    """Asks for one file of a run. Another request may follow its last piece."""

    run: str
    file: SavedFile


class FilePiece(Struct, frozen=True, tag=True):
    """The next bytes of the file. One with a `problem` is the last, and has none."""

    data: bytes
    problem: str = ""
