"""Protecting the bytes of a link: AES-256-GCM, or only a checksum where a site chooses that.

Each direction of a link is a sequence of *records*, each followed by a 16-byte tag. A record's
number is never sent. Both ends count, and the tag covers the count and the exchange's label, so
a record that is repeated, dropped, reordered or sent for another exchange is refused.

The cipher is OpenSSL's. Compiled code calls its EVP functions, so that no link waits for the GIL.
"""

import _ssl
import ctypes
import ctypes.util
import weakref
from functools import cache
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.errors import RefusedError
from qshard.kernels.movement import records
from qshard.kernels.movement.records import DIRECTION_WORDS, KEY, KEY_WORDS, RECORDS_PER_KEY
from qshard.wire.handshake import LinkSession

TAG_BYTES = 8 * records.TAG_WORDS

_RECORDS_PER_KEY = 1 << 17
"""A key so encrypts at most 17 GiB, a twentieth of what TLS 1.3 allows for AES-GCM."""
_FUNCTIONS = {
    records.INIT: "EVP_CipherInit_ex",
    records.UPDATE: "EVP_CipherUpdate",
    records.FINAL: "EVP_CipherFinal_ex",
    records.CONTROL: "EVP_CIPHER_CTX_ctrl",
}


class LinkDirections(NamedTuple):
    """The two directions of one end of a link; see `kernels.movement.records`."""

    outgoing: Ints
    incoming: Ints


def directions_of(session: LinkSession, encrypt: bool) -> LinkDirections:
    direction = encrypted_direction if encrypt else checksummed_direction
    return LinkDirections(direction(session.outgoing), direction(session.incoming))


def encrypted_direction(key: bytes) -> Ints:
    """The count of records is the nonce, so no other link or direction may have the same key."""
    direction = np.zeros(DIRECTION_WORDS, np.int64)
    direction[KEY : KEY + KEY_WORDS] = np.frombuffer(key, np.int64)
    direction[RECORDS_PER_KEY] = _RECORDS_PER_KEY
    return direction


def checksummed_direction(seed: bytes) -> Ints:
    """Make a direction whose tags find damage, and not forgery.

    Each direction counts on from a number of its own, so that it refuses the records of others.
    """
    direction = np.zeros(DIRECTION_WORDS, np.int64)
    direction[records.COUNT] = int.from_bytes(seed[:7], "little")
    return direction


def new_cipher() -> Ints:
    """What one thread needs to encrypt and decrypt the records of any direction."""
    library, cipher = _libcrypto(), np.zeros(records.CIPHER_WORDS, np.int64)
    context = library.EVP_CIPHER_CTX_new()
    weakref.finalize(cipher, library.EVP_CIPHER_CTX_free, context).atexit = False
    if not library.EVP_CipherInit_ex(context, library.EVP_aes_256_gcm(), None, None, None, 1):
        raise RefusedError("this machine's OpenSSL does not offer AES-256-GCM")
    cipher[records.CONTEXT] = ctypes.cast(context, ctypes.c_void_p).value or 0
    for word, name in _FUNCTIONS.items():
        cipher[word] = ctypes.cast(library[name], ctypes.c_void_p).value or 0
    return cipher


@cache
def _libcrypto() -> ctypes.CDLL:
    """Python's own `_ssl` leads to it, unless that is built into the interpreter."""
    if not (name := getattr(_ssl, "__file__", None) or ctypes.util.find_library("crypto")):
        raise RefusedError("ranks on different machines need OpenSSL's libcrypto. Install openssl")
    library, pointer = ctypes.CDLL(name), ctypes.POINTER(ctypes.c_char)
    library.EVP_CIPHER_CTX_new.restype = library.EVP_aes_256_gcm.restype = pointer
    return library
