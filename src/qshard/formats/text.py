"""What all readers share: a file's bytes and text, spellings of numbers, and located errors."""

import cmath
import gzip
import logging
import math
import re
import zlib
from pathlib import Path

from qshard.errors import InputError
from qshard.formats.signatures import describe_bytes
from qshard.paths import FilePath, local_path

MAX_TEXT_BYTES = 512 << 20
NUMPY_TYPE = (
    r"np\.(?:(?:(?:float|complex)(?:_|\d*)|c?(?:long)?double|str_|(?:as)?array|tensor)(?=\()"
    r"|u?int(?:_|\d*)(?=\(-?\d+\))|real(?=\([^()j]*\)))"
)
"""What NumPy prints before a value in brackets. Any other name there is a function."""

log = logging.getLogger("qshard.api")

_GZIP_MAGIC = b"\x1f\x8b"
_SPELLINGS = str.maketrans("dD\N{MINUS SIGN}", "ee-")
_BARE_EXPONENT = re.compile(r"(?<!\d\d)(\.\d{2,}+)(?=-[1-3]\d\d(?![\w.]))")
"""Fortran leaves out the E of an exponent with three digits, as in 0.1234-101."""
_COMMENT = re.compile("#[^\n]*")
_PROSE = r" [-:=( ]*+(?!Pauli|Identity|np\.)\w*?(?![abdeijuxyzABDEIUXYZ])[^\W\d_]"
"""A word with a letter that no number, Pauli string or determinant has."""
_ERROR_CELL = re.compile(
    rf"#(?:N/[AD]|NV(?!{_PROSE})"  # Before prose, that is diamond's defect.
    r'|(?:DIV/0|REF|VALUE|NUM|NULL|SPILL|CALC|ERROR)!|NAME\?)(?=[\s,;"]|$)'
    r'|#[¡¿]?(?:[^\Wa-z]|/){3,20}[!?](?=[\t,;"])'
)
"""What a spreadsheet saves for a failed formula. In other languages, a separator must follow."""
_NUMPY_SCALAR = re.compile(NUMPY_TYPE)
_SPACED_SIGN = re.compile(r"(?<![ \t])[ \t]*([+-])[ \t]*")


def read_bytes(path: FilePath, limit_bytes: int = MAX_TEXT_BYTES) -> bytes:
    """The content of a file, gzipped or not."""
    local = Path(local_path(path))
    try:
        with local.open("rb") as file:
            stream = gzip.GzipFile(fileobj=file) if file.peek().startswith(_GZIP_MAGIC) else file
            data = stream.read(limit_bytes + 1)
    except (OSError, EOFError, ValueError, zlib.error) as error:
        cause = getattr(error, "strerror", None) or error
        raise InputError(f"cannot read {path}: {cause}") from None
    if len(data) > limit_bytes:
        raise InputError(f"{path} holds more than {limit_bytes >> 20} MiB")
    return data


def decode_text(data: bytes, path: FilePath) -> str:
    """UTF-8, with every kind of line ending turned into a line feed."""
    if content := describe_bytes(data):
        raise InputError(f"{path} is not text. It holds {content}")
    try:
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = data.count(b"\n", 0, error.start) + 1
        cause = "this is binary data or text in another encoding; save the file as UTF-8 text"
        raise located(path, line, cause) from None
    return text.replace("\r\n", "\n").replace("\r", "\n")


def read_text(path: FilePath, limit_bytes: int = MAX_TEXT_BYTES) -> str:
    return decode_text(read_bytes(path, limit_bytes), path)


def without_comments(text: str, source: FilePath) -> str:
    """Drop each line's end from its #. A spreadsheet's error cell is no comment, and is refused."""

    def dropped(comment: re.Match[str]) -> str:
        if cell := _ERROR_CELL.match(comment[0]):
            cause = f"{cell[0][:40]!r} is not a number, but a spreadsheet's error; mend that cell"
            raise located(source, text.count("\n", 0, comment.start()) + 1, cause)
        return ""

    return _COMMENT.sub(dropped, text) if "#" in text else text


def respelled(text: str) -> str:
    """Write Fortran's exponents and typographic minus signs as Python does."""
    return _BARE_EXPONENT.sub(r"\1e", text.translate(_SPELLINGS))


def parse_float(word: str) -> float:
    try:
        value = float(word)
    except ValueError:
        try:
            value = float(respelled(word))
        except ValueError:
            hint = "; write decimals with a point" if "," in word else ""
            raise InputError(f"{word[:40]!r} is not a number{hint}") from None
    if not math.isfinite(value):
        raise InputError(f"{word[:40]!r} is not a finite number")
    return value


def parse_complex(word: str) -> complex:
    """A coefficient such as `0.5`, `- 1D-3`, `-(0.5 + 0j)` or `np.float64(0.5)`."""
    try:
        value = complex(word)
    except ValueError:
        plain = _SPACED_SIGN.sub(r"\1", respelled(_NUMPY_SCALAR.sub("", word.strip())))
        try:
            value = -complex(plain[1:]) if plain.startswith(("-(", "--", "-+")) else complex(plain)
        except ValueError:
            hint = "; write decimals with a point" if re.search(r"\d,\d", word) else ""
            raise InputError(
                f"{word.strip()[:40]!r} is not a coefficient such as 0.5 or (0.5+0j){hint}"
            ) from None
    if not cmath.isfinite(value):
        raise InputError(f"the coefficient {word.strip()[:40]!r} is not a finite number")
    return value


def located(source: FilePath, line: int, cause: object) -> InputError:
    """An error that names the file and the line."""
    return InputError(f"{source}, line {line}: {cause}")
