"""Logs in which a new leader has replaced entries by ones of an earlier term."""

from qshard.cluster.etcd import wal


def log_of(folder, *records):
    """Write records, each a kind with the integer fields of its data."""
    written, crc = b"", 0
    for kind, fields in records:
        data = b"".join(bytes([number << 3, value]) for number, value in fields.items())
        crc = wal.crc32c(data, crc)
        record = bytes([8, kind, 16]) + wal._varint(crc) + bytes([26, len(data)]) + data
        written += len(record).to_bytes(8, "little") + record
    (folder / "0.wal").write_bytes(written)
    return wal.WriteAheadLog(folder)


def entries(term, *indices):
    return [(wal._ENTRY, {2: term, 3: index}) for index in indices]


def test_replaced_entries_lend_their_term_to_no_other(tmp_path):
    log = log_of(tmp_path, *entries(2, 1), *entries(3, 2, 3), *entries(2, 2, 3), *entries(4, 4))
    assert [log.term_at(index) for index in (1, 2, 3, 4)] == [2, 2, 2, 4]


def test_a_log_ends_at_the_entry_that_replaced_its_end(tmp_path):
    log = log_of(tmp_path, *entries(2, 1), *entries(3, 2, 3), *entries(2, 2))
    assert log.high_water() == (2, 2)


def test_entries_that_a_snapshot_has_replaced_lend_it_no_term(tmp_path):
    snapshot, commit = (wal._SNAPSHOT, {1: 9, 2: 2}), (wal._STATE, {1: 4, 3: 9})
    log = log_of(tmp_path, *entries(2, 1), *entries(3, 2), snapshot, commit)
    assert log.term_at(9) == 2 and log.high_water() == (2, 9)
