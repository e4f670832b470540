"""Releases refuse what they would spoil by writing it again."""

import pytest

from qshard.errors import InputError
from qshard.storage import envelope
from qshard.storage.directory import DirectoryLog
from qshard.storage.run import Run
from tests.support.runs import begun_run


def test_a_reader_of_format_6_refuses_a_new_run(tmp_path, monkeypatch):
    """It would drop an entry's `audit`, and go on with steps that are in doubt."""
    begun_run(DirectoryLog(tmp_path))
    monkeypatch.setattr(envelope, "FORMAT_VERSION", 6)
    with pytest.raises(InputError, match="has format 7, and this release reads formats up to 6"):
        Run(DirectoryLog(tmp_path))
