"""The contract of `Log` and `Register`, on both back ends."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from qshard.errors import InputError
from qshard.storage import envelope
from qshard.storage.ledger import KEPT_ENTRIES, DamagedError, FencedError, UnavailableError
from qshard.storage.register import Register
from tests.support.runs import fill_disk, flip_a_bit


def append_all(log, numbers):
    assert all(log.append(number, b"%d" % number) for number in numbers)


def test_only_the_next_number_can_be_taken(log):
    assert log.entries() == {}
    assert log.append(0, b"first")
    assert not log.append(0, b"rival")
    assert not log.append(2, b"gap")
    assert log.append(0, b"first")
    assert log.entries() == {0: b"first"}


def test_a_removed_log_shuts_out_its_writer_and_spares_its_neighbours(log):
    old, neighbour = log.nested("a"), log.nested("ab")
    for each in log, old, neighbour:
        append_all(each, range(2))
        each.put("large", bytes(600_000))
    assert log.nested_identities() == ["a", "ab"]
    for _ in range(2):
        log.remove_nested("a")
    with suppress(UnavailableError):
        old.put("large", bytes(600_000))
    with suppress(UnavailableError):
        assert not old.append(2, b"stale")
    assert log.nested_identities() == ["ab"] and (old.entries(), old.get("large")) == ({}, None)
    log.discard_objects()
    assert len(log.entries()) == 2 and log.get("large") is None
    assert len(neighbour.entries()) == 2 and neighbour.get("large") == bytes(600_000)


def test_trimming_frees_no_number(log):
    append_all(log, range(10))
    assert not any(log.append(number, b"stale") for number in range(10))
    assert log.entries() == {n: b"%d" % n for n in range(10 - KEPT_ENTRIES, 10)}


@pytest.mark.parametrize("point", ["ledger.writing", "ledger.placing"])
@pytest.mark.parametrize("number", [0, 4])
@pytest.mark.parametrize("missed", [1, KEPT_ENTRIES + 1, 10])
def test_a_writer_that_sleeps_inside_its_append_loses(log, at_point, point, number, missed):
    append_all(log, range(number))
    at_point(point, lambda: append_all(log, range(number, number + missed)))
    assert not log.append(number, b"stale")
    assert b"stale" not in log.entries().values()


@pytest.mark.parametrize("point", ["ledger.writing", "ledger.placing", "ledger.written"])
def test_a_failed_append_can_be_repeated(log, at_point, point):
    at_point(point, fill_disk)
    with pytest.raises(UnavailableError, match="No space left"):
        log.append(0, b"data")
    assert log.entries() == ({0: b"data"} if point == "ledger.written" else {})
    assert log.append(0, b"data")


def test_racing_writers_lose_no_update(log):
    def count_up(_):
        register, won = Register(log, int), []
        while (count := register.load() or 0) < 150:
            with suppress(FencedError):
                register.store(count + 1)
                won.append(count + 1)
        return won

    with ThreadPoolExecutor(4) as pool:
        won = [count for counts in pool.map(count_up, range(4)) for count in counts]
    final = Register(log, int)
    assert (final.load(), final.number) == (150, 149)
    assert len(set(won)) == len(won) > 100


def test_entries_and_objects_may_be_large(log):
    rng = random.Random(1)
    entries = {number: rng.randbytes(2_000_000 + number) for number in range(KEPT_ENTRIES + 1)}
    assert all(log.append(*entry) for entry in entries.items())
    assert not log.append(KEPT_ENTRIES, entries.pop(0))
    assert log.entries() == entries
    for data in (b"", rng.randbytes(1 << 20), rng.randbytes(12_000_000)):
        name = envelope.put_blob(log, data)
        assert envelope.get_blob(log, name) == data
        log.discard(name)
        assert log.get(name) is None


def test_a_damaged_blob_is_named_and_can_be_stored_again(log):
    name = envelope.put_blob(log, b"problem")
    flip_a_bit(log, name)
    with pytest.raises(DamagedError, match=f"{name} is damaged"):
        envelope.get_blob(log, name)
    assert envelope.get_blob(log, envelope.put_blob(log, b"problem")) == b"problem"


def test_an_entry_under_another_number_is_damaged(log):
    Register(log, str).store("value")
    log.append(1, log.entries()[0])
    register = Register(log, str)
    register.load()
    assert list(register.damaged) == [1]


def test_a_newer_format_is_not_taken_for_damage(log, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(envelope, "_HEADER", b"qshard\x00\x63")
        Register(log, str).store("value")
    with pytest.raises(InputError, match=r"format 99.*Upgrade"):
        Register(log, str).load()


def test_logs_are_apart_and_runs_are_listed(ledger):
    before = ledger.run_logs()
    for name in ("h2o", "h2o.1", "h2o0"):
        assert ledger.run_log(name).append(0, name.encode())
    assert ledger.cluster_log("h2o").append(0, b"leader")
    ledger.run_log("unborn").put("blob", b"")
    append_all(ledger.run_log("h2o").nested("a"), range(3))
    assert ledger.run_log("h2o0").append(1, b"")
    assert ledger.run_logs() == before | {"h2o": 0, "h2o.1": 0, "h2o0": 1}
    assert ledger.run_log("h2o").entries() == {0: b"h2o"}


@pytest.mark.parametrize(
    "name", ["", ".", "..", "../x", "a/b", "/a", "a\n", "a\0", "-a", "a" * 101]
)
def test_names_cannot_escape(ledger, name):
    with pytest.raises(InputError, match="cannot name a run"):
        ledger.run_log(name)
