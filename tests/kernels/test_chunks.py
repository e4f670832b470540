"""Sparse chunks, for every pattern of zeros in a row, with and without AVX-512."""

import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from faultlab.rig.processors import AVX2, GENERIC
from qshard.exchange.primitive import addresses_of
from qshard.kernels.movement import chunks
from qshard.kernels.movement.blocks import ALL_BUT_SIGN

ROWS = 64


def test_every_pattern_of_zeros_is_packed_and_unpacked():
    spec = np.zeros(chunks.SPEC_WORDS, np.int64)
    spec[[chunks.MASK, chunks.SIGNIFICANT]] = 8 * ROWS - 1, ALL_BUT_SIGN
    for pattern in range(1, 256):
        flags = np.zeros(ROWS, np.uint8)
        flags[[1, 2, ROWS - 1]] = pattern, 255 - pattern, pattern
        source = np.unpackbits(flags, bitorder="little") * np.arange(1.0, 1 + 8 * ROWS)
        body, target = np.full(9 * ROWS, np.nan), np.full(8 * ROWS, np.nan)
        address = int(addresses_of([body])[0])
        size = chunks.pack(spec, addresses_of([source]), 0, ROWS, address)
        assert body[:size].tobytes() == flags.tobytes() + source[source != 0].tobytes(), pattern
        assert chunks.unpack(spec, addresses_of([target]), 0, ROWS, address, size, False)
        assert target.tobytes() == source.tobytes(), pattern


@pytest.mark.skipif(platform.machine() != "x86_64", reason="other machines never have AVX-512")
@pytest.mark.parametrize("processor", [AVX2, GENERIC], ids=["avx2", "generic"])
def test_the_code_for_other_processors_does_the_same(processor):
    test = test_every_pattern_of_zeros_is_packed_and_unpacked.__name__
    subprocess.run(
        [sys.executable, "-c", f"from tests.kernels.test_chunks import {test}; {test}()"],
        cwd=Path(__file__).parents[2],
        env=os.environ | processor,
        check=True,
    )
