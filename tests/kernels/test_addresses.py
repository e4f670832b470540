"""Accesses by integer addresses, which LLVM may rewrite as offsets from a null pointer."""

import numpy as np
import pytest

from qshard.kernels.movement.instructions import read_byte, read_word, write_byte
from qshard.numerics.jit import inlined


@inlined
def store_if_set(address, byte):
    if read_word(address):
        write_byte(address, byte, 7)
    return 0


@inlined
def load_if_set(address, byte):
    return read_byte(address, byte) if read_word(address) else -1


@pytest.mark.parametrize(("access", "result", "word"), [(store_if_set, 0, 7), (load_if_set, 3, 3)])
def test_an_inlined_access_survives_an_index_that_turns_out_to_be_zero(access, result, word):
    """The access is compiled with the index as its base, and the caller makes that constant."""

    @inlined
    def at_first_byte(address):
        return access(address, np.int64(0))

    words = np.array([3])
    assert at_first_byte(words.ctypes.data // 8) == result
    assert words[0] == word
