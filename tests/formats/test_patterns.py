"""The readers' regular expressions mean the same in every supported Python."""

import re
from pathlib import Path

import qshard


def test_no_group_has_a_possessive_quantifier():
    """Before Python 3.11.5, such a group swallows the start of a repetition that fails."""
    sources = Path(qshard.__file__).parent.rglob("*.py")
    found = [path for path in sources if re.search(r"(?<!\\)\)[*+?]\+", path.read_text())]
    assert not found, "Write (?>(?:...)*) for (?:...)*+"
