import weakref

import numpy as np
import pytest

from qshard.errors import CorruptionError
from qshard.numerics import checksums
from qshard.numerics.checksums import check_used_tables, checked_cache


@pytest.fixture
def counting(monkeypatch):
    monkeypatch.setattr(checksums, "_used", {})
    return checked_cache(1)(lambda count: {"table": np.arange(count)})


def test_a_table_is_checked_after_each_request_that_uses_it(counting):
    table = counting(3)["table"]
    check_used_tables()
    table[1] += 1
    check_used_tables()
    assert counting(3)["table"] is table
    with pytest.raises(CorruptionError):
        check_used_tables()


def test_an_evicted_table_is_freed_unless_it_is_damaged(counting):
    sound = weakref.ref(counting(3)["table"])
    counting(4)["table"][0] += 1
    for count in 5, 6:
        counting(count)
    assert sound() is None
    with pytest.raises(CorruptionError):
        check_used_tables()
