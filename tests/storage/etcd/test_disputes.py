"""Only a key that an import reads can make the copies of a ledger disputed."""

import pytest

from qshard.storage.etcd.generation_record import COPIER_KEY, RECORD_KEY
from qshard.storage.etcd.old_ledger import LedgerCopy, Listing, OldLedger, fingerprint_of


def copy_with(key, value, index):
    listing = Listing("", (2, index), index, False, {key: fingerprint_of(value)})
    return LedgerCopy(listing, lambda keys: [value for _ in keys])


@pytest.mark.parametrize(
    ("key", "is_read"),
    [(b"copied", False), (COPIER_KEY, False), (RECORD_KEY, True), (b"/qshard/other", True)],
)
def test_a_flipped_bit_in_the_one_newest_copy(key, is_read):
    copies = [copy_with(key, b"1", 25), *(copy_with(key, b"0", 24) for _ in range(4))]
    assert OldLedger(copies, 5).disputed == [key] * is_read
