"""What a path that a user gives stands for."""

import os
import re
from typing import TypeAlias

from qshard.errors import InputError

FilePath: TypeAlias = str | os.PathLike[str]

_URL = re.compile(r"\s*([A-Za-z][\w+.:-]*):/")
"""One slash is enough, since `pathlib` drops the second."""


def local_path(path: FilePath) -> str:
    """Expand a leading `~`, and refuse a URL. Any other path is returned as it was written.

    Every path from a user must pass here. Passing twice changes nothing.
    """
    text = os.fspath(path)
    if url := _URL.match(str(path)) or _URL.match(text):  # A remote path may name a cached copy.
        raise InputError(
            f"{url[1]}:// URLs are not supported here, only local paths: {url.string.strip()!r}. "
            "Copy or mount it, and give that path. A local folder so named needs its full path"
        )
    if not text.startswith("~"):
        return text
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
