"""Encrypting and decrypting the records of a link in place. See `exchange.records`."""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.arrays import Ints
from qshard.kernels.movement.checksum import add_row, new_checksum
from qshard.kernels.movement.chunks import LABEL_WORDS
from qshard.kernels.movement.instructions import mix, mix_lanes, read_vector, read_word, write_word
from qshard.kernels.movement.runs import read_first
from qshard.kernels.vector import ARRAY, instruction
from qshard.numerics.jit import entry, inlined

TAG_WORDS, KEY_WORDS = 2, 4
COUNT, IS_REKEYING, RECORDS_PER_KEY, KEY = range(4)
"""A *direction* of a link. Its first 12 bytes are the nonce. It has only checksums if
`RECORDS_PER_KEY` is 0."""
DIRECTION_WORDS = KEY + KEY_WORDS
CONTEXT, INIT, UPDATE, FINAL, CONTROL, _WRITTEN, _NEXT_KEY = range(7)
"""A thread's *cipher*: OpenSSL's context, the addresses of four C functions, and their outputs."""
CIPHER_WORDS = _NEXT_KEY + KEY_WORDS

_GET_TAG, _SET_TAG = 0x10, 0x11  # EVP_CTRL_AEAD_GET_TAG and EVP_CTRL_AEAD_SET_TAG
_I64 = ir.IntType(64)
_int = types.int64


@instruction(_int, ARRAY, _int)
def _pointer_to(builder: Any, data: Any, index: Any) -> Any:
    return builder.ptrtoint(builder.gep(data, [index]), _I64)


def _c_call(count: int) -> Any:
    """Call a C function of so many pointers and integers, which returns 1 if all went well."""

    def emit(builder: Any, function: Any, arguments: Any) -> Any:
        operands = [builder.extract_value(arguments, number) for number in range(count)]
        kind = ir.FunctionType(ir.IntType(32), [_I64] * count)
        status = builder.call(builder.inttoptr(function, kind.as_pointer()), operands)
        return builder.icmp_signed("==", status, status.type(1))

    return instruction(types.boolean, _int, types.UniTuple(_int, count))(emit)


_call3, _call4, _call5, _call6 = map(_c_call, range(3, 7))


@inlined
def _begin(cipher: Ints, direction: Ints, encrypts: bool) -> bool:
    key, nonce = _pointer_to(direction, KEY), _pointer_to(direction, COUNT)
    return bool(_call6(cipher[INIT], (cipher[CONTEXT], 0, 0, key, nonce, int(encrypts))))


@inlined
def _update(cipher: Ints, output: int, source: int, words: int) -> bool:
    """With no `output`, the words are only authenticated."""
    written = _pointer_to(cipher, _WRITTEN)
    return bool(_call5(cipher[UPDATE], (cipher[CONTEXT], output, written, source, 8 * words)))


@inlined
def _rekey(cipher: Ints, direction: Ints) -> bool:
    """As the Noise protocol does: the next key is zeros, encrypted with a nonce of no record."""
    for word in range(KEY_WORDS):
        cipher[_NEXT_KEY + word] = 0
    direction[IS_REKEYING], zeros = 1, _pointer_to(cipher, _NEXT_KEY)
    is_done = _begin(cipher, direction, True) and _update(cipher, zeros, zeros, KEY_WORDS)
    direction[IS_REKEYING] = 0
    for word in range(KEY_WORDS):
        direction[KEY + word] = cipher[_NEXT_KEY + word]
    return is_done


@inlined
def _apply_cipher(
    cipher: Ints, direction: Ints, spec: Ints, text: int, words: int, encrypts: bool
) -> bool:
    context, tag, count = cipher[CONTEXT], 8 * (text + words), direction[COUNT]
    if count and count % direction[RECORDS_PER_KEY] == 0 and not _rekey(cipher, direction):
        return False
    return bool(
        _begin(cipher, direction, encrypts)
        and _update(cipher, 0, _pointer_to(spec, 0), LABEL_WORDS)
        and _update(cipher, 8 * text, 8 * text, words)
        and (encrypts or _call4(cipher[CONTROL], (context, _SET_TAG, 8 * TAG_WORDS, tag)))
        and _call3(cipher[FINAL], (context, tag, _pointer_to(cipher, _WRITTEN)))
        and (not encrypts or _call4(cipher[CONTROL], (context, _GET_TAG, 8 * TAG_WORDS, tag)))
    )


@inlined
def _apply_checksum(direction: Ints, spec: Ints, text: int, words: int, encrypts: bool) -> bool:
    checksum, whole, place = new_checksum(), words & -8, direction[COUNT]
    for at in range(0, whole, 8):
        checksum = add_row(checksum, read_vector(text + at))
    checksum = add_row(checksum, read_first(text + whole, words - whole))
    for word in range(LABEL_WORDS):
        place = mix(mix(place, 1), spec[word])
    first, second = mix(place, mix_lanes(checksum[0])), mix(place, mix_lanes(checksum[1]))
    if encrypts:
        write_word(text + words, first)
        write_word(text + words + 1, second)
    return bool(read_word(text + words) == first and read_word(text + words + 1) == second)


@entry("b1(i8[::1], i8[::1], i8[::1], i8, i8, b1)")
def protect(
    cipher: Ints, direction: Ints, spec: Ints, text: int, words: int, encrypts: bool
) -> bool:
    """Encrypt the words at the address `text` and write their tag after them, or decrypt them.

    False if the cipher failed, or the record is not the next one, intact. The words must then be
    neither sent nor used.
    """
    if direction[RECORDS_PER_KEY]:
        is_done = _apply_cipher(cipher, direction, spec, text, words, encrypts)
    else:
        is_done = _apply_checksum(direction, spec, text, words, encrypts)
    direction[COUNT] += 1
    return is_done
