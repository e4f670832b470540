"""Releases refuse what they would spoil by writing it again."""

import pytest

from qshard.errors import InputError
from qshard.storage import envelope
from qshard.storage.directory import DirectoryLog
from qshard.storage.run import Run
from tests.support.runs import begun_run


@pytest.mark.parametrize("number", [6, 7])
def test_a_reader_of_an_earlier_format_refuses_a_new_run(number, tmp_path, monkeypatch):
    """It would drop an entry's `audit`, or remove the files of its `kept` states."""
    begun_run(DirectoryLog(tmp_path))
    monkeypatch.setattr(envelope, "FORMAT_VERSION", number)
    with pytest.raises(
        InputError, match=f"format 8, and this release reads formats up to {number}"
    ):
        Run(DirectoryLog(tmp_path))
