"""The cipher that lost: AEGIS-128L, whose C functions PyNaCl shows only in a private module.

Each direction of a link is a sequence of *records*, each followed by a 32-byte tag. A record's
number is never sent. Both ends count, and the tag covers the count and the exchange's label, so
a record that is repeated, dropped, reordered or sent for another exchange is refused.

The cipher is libsodium's. Compiled code calls it directly, so that no link waits for the GIL.

It imports from qshard as of commit e1f887a.
"""

import nacl.bindings  # noqa: F401  (It lets libsodium choose the code for this processor.)
import numpy as np
from nacl._sodium import ffi, lib

from qshard.arrays import Ints
from qshard.kernels.movement.records import DECRYPT, DIRECTION_WORDS, ENCRYPT, KEY, TAG_WORDS

TAG_BYTES = 8 * TAG_WORDS

_KEY_BYTES = 8 * (ENCRYPT - KEY)


def encrypted_direction(key: bytes) -> Ints:
    """The count of records is the nonce, so no other link or direction may have the same key."""
    direction = checksummed_direction()
    direction[KEY:ENCRYPT] = np.frombuffer(key[:_KEY_BYTES], np.int64)
    direction[ENCRYPT] = _address_of("crypto_aead_aegis128l_encrypt")
    direction[DECRYPT] = _address_of("crypto_aead_aegis128l_decrypt")
    return direction


def checksummed_direction() -> Ints:
    """Its tags have no key, so they find damage and not forgery."""
    return np.zeros(DIRECTION_WORDS, np.int64)


def _address_of(function: str) -> int:
    return int(ffi.cast("uintptr_t", ffi.addressof(lib, function)))
