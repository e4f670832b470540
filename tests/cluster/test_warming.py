import threading
import time

import psutil
import pytest

from qshard.cluster import warming

MIB = 1 << 20


def resident_bytes():
    return psutil.Process().memory_info().rss


@pytest.fixture(autouse=True)
def small_machine(monkeypatch):
    monkeypatch.setattr(warming, "available_memory_bytes", lambda: 2048 * MIB)
    monkeypatch.setattr(warming, "_MOST_BYTES", 128 * MIB)


@pytest.mark.parametrize("asked", [128 * MIB, 512 * MIB])
def test_memory_is_touched_within_bounds_and_freed_after_an_error(asked, monkeypatch):
    sizes, allocate = [], warming.allocate
    monkeypatch.setattr(warming, "allocate", lambda n: sizes.append(8 * n) or allocate(n))
    before, threads, deadline = resident_bytes(), threading.active_count(), time.monotonic() + 60

    def fail_once_warm():
        with warming.warming(asked, threads=8):
            while resident_bytes() < before + 120 * MIB:
                assert time.monotonic() < deadline
            raise LookupError

    with pytest.raises(LookupError):
        fail_once_warm()
    assert sizes == [128 * MIB]
    assert resident_bytes() < before + 32 * MIB
    assert threading.active_count() <= threads


@pytest.mark.parametrize(("asked", "threads"), [(16 * MIB, 32), (1024 * MIB, 32), (128 * MIB, 3)])
def test_none_for_small_states_tight_memory_or_few_threads(asked, threads, monkeypatch):
    monkeypatch.setattr(warming, "allocate", lambda _: pytest.fail("it allocated"))
    with warming.warming(asked, threads):
        pass
