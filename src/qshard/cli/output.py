"""Results go to standard output, and everything else to standard error."""

import csv
import logging
import os
import re
import shutil
import sys
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from qshard.errors import InputError
from qshard.permissions import make_private_folder, write_private

_CONTROL_CHARACTERS = re.compile(r"[\x00-\x09\x0b-\x1f\x7f-\x9f]")
_FORMULA = re.compile(r"(?!-[0-9.]+\Z)[=+\-@\t\r]")


class Interrupted(BaseException):
    """Ctrl-C or SIGTERM. Its notes tell the user how to go on."""


class MessageHandler(logging.Handler):
    """Looks up `sys.stderr` for each message, since the progress display replaces it."""

    def emit(self, record: logging.LogRecord) -> None:
        say(record.getMessage())


def say(message: str) -> None:
    """A log that cannot be written ends no computation."""
    with suppress(OSError):
        print(_harmless(message), file=sys.stderr, flush=True)


def print_json(value: object) -> None:
    """One line, with floats that read back exactly."""
    print(msgspec.json.encode(value, enc_hook=_plain).decode(), flush=True)


def print_table(rows: Iterable[Sequence[object]]) -> None:
    """Left-aligned columns with no borders, so that a log or `grep` gets whole lines."""
    cells = [[_harmless(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def print_csv(rows: Sequence[dict[str, Any]], usual_columns: Iterable[str] = ()) -> None:
    """Text that a spreadsheet would run as a formula gets an apostrophe before it."""
    columns = dict.fromkeys(name for row in rows for name in row) or usual_columns
    writer = csv.DictWriter(sys.stdout, list(columns), lineterminator="\n")
    writer.writeheader()
    for row in rows:
        risky = {k: v for k, v in row.items() if isinstance(v, str) and _FORMULA.match(v)}
        writer.writerow(row | {name: "'" + text for name, text in risky.items()})


def _plain(value: Any) -> object:
    return [value.real, value.imag] if isinstance(value, complex) else value.tolist()


def _harmless(text: str) -> str:
    """Names and file contents reach the terminal as text, never as its escape sequences."""
    return _CONTROL_CHARACTERS.sub(lambda match: repr(match[0])[1:-1], text)


def write_files(files: dict[Path, bytes], force: bool) -> None:
    """Write all files, or none if one does not fit or without `force` would replace content."""
    for path, content in files.items():
        if not force and path.exists() and path.read_bytes() != content:
            raise InputError(f"{path} exists and differs; choose another folder, or add --force")
    drafts = {path: Path(f"{path.resolve()}.{os.getpid()}.part") for path in files}
    try:
        for path, draft in drafts.items():
            make_private_folder(path.parent)
            write_private(draft, b"")
            if path.exists():
                shutil.copymode(path, draft)
            draft.write_bytes(files[path])
        for path, draft in drafts.items():
            draft.replace(path.resolve())
    finally:
        for draft in filter(os.path.exists, drafts.values()):
            draft.unlink()
