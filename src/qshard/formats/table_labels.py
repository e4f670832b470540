"""Recognises what pandas and R add to a table: labels for its rows, and numbers for its columns."""

import re

_FIRST_CELL = re.compile(r' *("[^"]*"|[^\s,;]*) *(?:[,;\t]| |$)')
_CORNER = re.compile(r' *("?)(?i:index)?\1[,;\t]')
_LABEL = re.compile(r"\w+|[^\W\d].*")
_MARK = re.compile(r"[,;\t]")


def counted(count: int, first: int = 0) -> list[str]:
    """Return the cells of an index."""
    return [str(first + k) for k in range(count)]


def is_index(cells: list[str]) -> bool:
    """Tell whether the cells count from 0 or from 1."""
    return cells in (counted(len(cells)), counted(len(cells), 1))


def split_label(line: str) -> tuple[str, str]:
    """Split a line into its first cell and the rest."""
    found = _FIRST_CELL.match(line)
    return (found[1].strip("\"'"), line[found.end() :]) if found else ("", line)


def names_beside_labels(header: str, rows: list[str]) -> str | None:
    """Return the names of the other columns, if the header shows that the first holds labels.

    It does so by an empty first cell, by standing flush with the other columns, or by numbering
    them after an indent. R leaves out that cell, and quotes the labels.
    """
    corner = _CORNER.match(header)
    names = header[corner.end() :] if corner else header
    labels, others = zip(*map(split_label, rows), strict=True)
    width = max(bool(corner), *map(len, map(plain_cells, others)))
    if not all(map(_LABEL.fullmatch, labels)) or len(plain_cells(names)) != width:
        return None
    is_flush = all(_ends(header) == _ends(row)[1:] for row in rows)
    is_indented = header.startswith(" ") and not rows[0].startswith(" ")
    is_quoted = all(row.startswith(f'"{k}" ') for k, row in enumerate(rows, 1))
    has_bare_cell = not all(cell.startswith('"') for cell in rows[0].split())
    is_printed = is_indented and (is_flush or numbers_columns(names))
    return names if corner or is_printed or (is_quoted and has_bare_cell) else None


def numbers_columns(line: str) -> bool:
    """Tell whether a line's cells count from 0, as pandas' do above columns without names."""
    cells = plain_cells(line)
    return cells == counted(len(cells))


def plain_cells(line: str) -> list[str]:
    """Split a line at its commas, semicolons and tabs, or else at its spaces."""
    line = line.rstrip(",; \t")
    return [x.strip(" \"'") for x in (_MARK.split(line) if _MARK.search(line) else line.split())]


def _ends(line: str) -> list[int]:
    return [word.end() for word in re.finditer(r"\S+", line)]
