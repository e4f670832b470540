"""How far the ledger is known to have got, remembered outside etcd's own files.

The leader tells every agent and client. They tell each coordinator, which leaves the highest
position for its member's supervisor. So a rolled-back disk cannot pass for the newest.
"""

import struct
from contextlib import suppress
from pathlib import Path

from qshard.storage.disk import sync_folder, write_new_file
from qshard.storage.ledger import NOWHERE, Position

TESTIMONY_FILE = "witnessed"
"""In the member's folder."""

_POSITION = struct.Struct("<QQ")


def recall(path: Path) -> Position:
    with suppress(OSError, struct.error):
        return _POSITION.unpack(path.read_bytes())
    return NOWHERE


def remember(path: Path, position: Position) -> None:
    """A witness with a full disk still speaks from memory."""
    draft = path.with_suffix(".draft")
    with suppress(OSError):
        draft.unlink(missing_ok=True)
        write_new_file(draft, _POSITION.pack(*position))
        draft.replace(path)
        sync_folder(path.parent)
