"""Tells what else the first row of a table of bonds may be, if no header stands above it."""

from collections import Counter
from itertools import pairwise

from qshard.chemistry.bonds import Bond
from qshard.formats.table_labels import counted
from qshard.formats.tables import Table


def other_meaning(table: Table, bonds: list[Bond]) -> str | None:
    """Describe the other reading of the first row, if it has one. Each row gave one of `bonds`."""
    (first, *rows), (pair, *others) = (row.cells for row in table.rows), bonds
    if table.rows[0].is_printed or not rows:
        return None
    degrees = Counter(site for bond in others for site in bond)
    begins_chain = _is_walk([first, *rows]) and len(degrees) == len(bonds)
    begins_chain &= not all(site in degrees for site in pair)
    if first == counted(3):
        has_spaces = not table.separator and "\t" not in table.rows[0].text
        is_doubtful = not (
            (begins_chain and has_spaces) or _suits_the_rest([first, *rows], has_spaces)
        )
    else:
        is_doubtful = first == counted(2) and 1 in degrees and _is_whole(rows, others, degrees)
    if is_doubtful:
        return "the numbers of the columns, as pandas writes them"
    counts = [str(1 + max(degrees)), str(len(others))]
    is_apart = not any(site in degrees for site in pair)
    descends = begins_chain and all(q == p + 1 for p, q in bonds)
    if (first == counts and not descends) or (first == counts[::-1] and is_apart):
        return "the numbers of sites and bonds"
    return None


def _suits_the_rest(rows: list[list[str]], has_spaces: bool) -> bool:
    """Tell whether a first row `0 1 2` is a bond like the others.

    It is if pandas would have spelled their strengths otherwise, if it closes their ring, or if 2
    is a usual strength of a chain, or of a file that has spaces, which pandas seldom writes.
    """
    strengths = [row[-1] for row in rows[1:]]
    if len({x.lstrip("-").isdigit() for x in strengths}) > 1 or {*strengths} == {"2"}:
        return True
    is_ordered = _is_walk(rows) or has_spaces
    return _is_walk([*rows, rows[0]]) or ("2" in strengths and is_ordered)


def _is_whole(rows: list[list[str]], bonds: list[Bond], degrees: Counter[int]) -> bool:
    """Tell whether the bonds have a pattern that one between sites 0 and 1 would break.

    All sites have equally many, or they join two sublattices that are numbered one after the other,
    or each begins where the last ended.
    """
    is_regular = min(degrees.values()) == max(degrees.values()) > 1
    lower, upper = ({*sites} for sites in zip(*bonds, strict=True))
    has_sublattices = {0, 1} <= lower and max(lower) < min(upper) < max(upper)
    is_joined = len(bonds) >= len(degrees) - 1
    is_other_walk = len(rows) > 1 and _is_walk(rows) and rows[0][0] != "1" and 0 in degrees
    return is_regular or (has_sublattices and is_joined) or is_other_walk


def _is_walk(rows: list[list[str]]) -> bool:
    return all(one[1] == other[0] for one, other in pairwise(rows))
