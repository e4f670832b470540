"""What a path that a user gives stands for."""

import os
import re
from typing import TypeAlias

from qshard.errors import InputError

FilePath: TypeAlias = str | os.PathLike[str]

_URL = re.compile(r"\s*([A-Za-z][\w+.:-]*):/")
"""One slash is enough, since `pathlib` drops the second."""
_ODD_FOLDERS = {
    r"(?:\S*/)?[\w+.@:-]+:(?=/)|(?:s3|gs|arn):[^/]*": "URLs and other machines' paths",
    r"\S*\$\{?[A-Z_]{2}[^/\s]*(?=/|\Z)": "variables that no shell has expanded",
}
"""The starts of paths that are hardly meant as they are written, and what they are then."""


def local_path(path: FilePath) -> str:
    """Expand a leading `~`, and refuse a URL. Any other path is returned as it was written.

    Every path from a user must pass here. Passing twice changes nothing. A folder that is named
    like a URL's start or a variable must exist.
    """
    if not isinstance(path, str | os.PathLike):
        raise InputError(f"expected a path, not {path!r:.60}")
    text = os.fspath(path)
    if url := _URL.match(str(path)) or _URL.match(text):  # A remote path may name a cached copy.
        raise InputError(
            f"{url[1]}:// URLs are not supported here, only local paths: {url.string.strip()!r}. "
            "Copy or mount it, and give that path. A local folder so named needs its full path"
        )
    text = _with_home(text) if text.startswith("~") else text
    for pattern, kind in _ODD_FOLDERS.items():
        if (start := re.match(pattern, text)) and not os.path.lexists(start[0]):
            raise InputError(
                f"{kind} are not supported in a path: {text[:200]!r}. Give the full local path, "
                f"or make the folder {start[0][:200]!r} first if it is meant as written"
            )
    return text


def _with_home(text: str) -> str:
    expanded, exists_as_written = os.path.expanduser(text), os.path.lexists(text)  # noqa: PTH111
    if expanded == text and not exists_as_written:
        raise InputError(f"{text!r} begins with ~, but that user's home folder is not known")
    if expanded != text and exists_as_written:
        raise InputError(
            f"{text!r} means {expanded}, but {os.path.abspath(text)} exists too, where earlier "  # noqa: PTH100
            "releases took ~ for a folder's name. Move that, or give the full path of either"
        )
    return expanded


def names_file(text: FilePath) -> bool:
    """Whether an argument that may also be a name, or text of any length, is a file's path."""
    return os.path.isfile(local_path(text))  # noqa: PTH113 (Path raises on a long text)
