"""The label that tells a shared shard folder from an empty mount point."""

from contextlib import suppress
from pathlib import Path
from shlex import quote

from qshard.storage.disk import disk_access, make_folder, sync_folder, write_new_file
from qshard.storage.ledger import UnavailableError
from qshard.storage.retention import attempt_order

SHARD_LABEL = ".qshard"
"""It is empty, since several clusters may use one folder."""


def label_shard_folder(folder: Path) -> None:
    with disk_access("label", folder), suppress(FileExistsError):
        make_folder(folder)
        write_new_file(folder / SHARD_LABEL, b"")
        sync_folder(folder)


def require_shard_label(folder: Path) -> None:
    """Raise `UnavailableError` unless this machine finds the shard folder at its path.

    One that a release before 0.5.1 has used gets its label now.
    """
    with disk_access("read", folder), suppress(FileNotFoundError, NotADirectoryError):
        with suppress(FileNotFoundError):
            return (folder / SHARD_LABEL).open("rb").close()
        if any(map(_is_of_a_cluster, folder.iterdir())):
            with suppress(UnavailableError):  # It may be read-only.
                label_shard_folder(folder)
            return None
    raise UnavailableError(
        f"{folder} is not the cluster's shard folder. Is it mounted? If it is, give it its label: "
        + labelling_command(folder)
    )


def labelling_command(folder: Path) -> str:
    """Give the shell's way to label a folder, which may not have been made yet."""
    return f"mkdir -p {quote(str(folder))} && touch {quote(str(folder / SHARD_LABEL))}"


def _is_of_a_cluster(path: Path) -> bool:
    """Tell whether this is the label, a leader's note, or a run's folder with a save."""
    if path.name == SHARD_LABEL or path.name.startswith(".lease-"):
        return True
    with suppress(OSError):
        return any(attempt_order(each.name) for each in path.iterdir())
    return False
