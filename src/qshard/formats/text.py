"""Files as text, numbers as people spell them, and errors that say where."""

import gzip
import math
import re
import zlib
from os import PathLike
from pathlib import Path
from typing import TypeAlias

from qshard.errors import InputError

FilePath: TypeAlias = str | PathLike[str]

MAX_TEXT_BYTES = 512 << 20

_GZIP_MAGIC = b"\x1f\x8b"
_SPELLINGS = str.maketrans("dD\N{MINUS SIGN}", "ee-")
_COMMENT = re.compile("#[^\n]*")


def read_text(path: FilePath, limit_bytes: int = MAX_TEXT_BYTES) -> str:
    """UTF-8, gzipped or not, with every kind of line ending turned into a line feed."""
    try:
        with Path(path).open("rb") as file:
            stream = gzip.GzipFile(fileobj=file) if file.peek().startswith(_GZIP_MAGIC) else file
            data = stream.read(limit_bytes + 1)
        if len(data) > limit_bytes:
            raise InputError(f"{path} holds more than {limit_bytes >> 20} MiB of text")
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        raise located(path, line, "this is not UTF-8 text; save the file as UTF-8") from None
    except (OSError, EOFError, zlib.error) as error:
        cause = getattr(error, "strerror", None) or error
        raise InputError(f"cannot read {path}: {cause}") from None
    return text.replace("\r\n", "\n").replace("\r", "\n")


def without_comments(text: str) -> str:
    """From # to the end of the line. Line numbers stay."""
    return _COMMENT.sub("", text) if "#" in text else text


def respelled(text: str) -> str:
    """With Fortran's D exponents and typographic minus signs as Python writes them."""
    return text.translate(_SPELLINGS)


def parse_float(word: str) -> float:
    try:
        value = float(respelled(word))
    except ValueError:
        hint = "; write decimals with a point" if "," in word else ""
        raise InputError(f"{word[:40]!r} is not a number{hint}") from None
    if not math.isfinite(value):
        raise InputError(f"{word[:40]!r} is not a finite number")
    return value


def located(source: FilePath, line: int, cause: object) -> InputError:
    return InputError(f"{source}, line {line}: {cause}")
