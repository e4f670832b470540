"""The packer shortens bodies on a grid and off it, and gives every bit back."""

import hashlib
import multiprocessing
import platform

import numpy as np
import pytest

from faultlab.rig.processors import AVX2, GENERIC
from qshard.errors import CorruptionError
from qshard.exchange.primitive import addresses_of
from qshard.kernels.movement import exponent_codec, grid_codec
from qshard.kernels.movement.packer import (
    EXPONENTS,
    GRID,
    WHOLE,
    decode,
    encode,
    length_of,
    room_for,
)
from qshard.kernels.team import Team
from qshard.placement.costs import UNROUNDED_SHARE, packed_share
from tests.support.instruction_sets import output_with
from tests.support.meshes import run_through_relay

GUARD, CHUNK = 0x5555, 32768
STRANGE = [0.0, -0.0, np.inf, -np.inf, np.nan, 5e-324, 3e-308, 1 / 3, 1.0, 1.7e308]


class Body:
    """Words with the room that the packer asks for, between guards."""

    def __init__(self, words, content):
        self._all = np.full(room_for(words) + 16, GUARD)
        self.words, self.values = words, self._all[8:-8]
        self.values[: len(content)] = content.view(np.int64)
        self.address = int(addresses_of([self.values])[0])

    def decodes(self, packing):
        fits = decode(self.address, self.words, packing)
        assert self.is_guarded
        return fits

    @property
    def is_guarded(self):
        return {*self._all[:8], *self._all[-8:]} == {GUARD}


def round_trip(values):
    """Return the packing and the packed words. Only those reach the receiver."""
    sent = Body(len(values), values)
    packing = encode(sent.address, len(values))
    packed = sent.values[: length_of(packing, len(values))]
    received = Body(len(values), packed)
    assert sent.is_guarded and received.decodes(packing)
    assert received.values[: len(values)].tobytes() == values.tobytes()
    return packing, packed


def codec_and_bits(values):
    packing, packed = round_trip(values)
    return packing % 4, 64 * len(packed) / len(values)


def on_grid(values, step):
    return np.rint(values / step) * step


def awkward_bodies():
    """Each has up to three grids, sizes of any spread, and perhaps a few strange words."""
    rng = np.random.default_rng(5)
    for _ in range(600):
        parts = []
        for words in rng.integers(0, 1500, rng.integers(1, 4)):
            step = int(rng.choice([-1000, -962, -959, -63, -63, -63, -55, -3, 0, 40]))
            spread = rng.integers(20)
            bits = rng.integers(60) - rng.integers(spread + 1, size=words)
            steps = np.rint(np.ldexp(rng.uniform(-1, 1, words), bits))
            parts.append(np.ldexp(steps, step))
        values = np.concatenate(parts)
        odd = rng.random(len(values)) < rng.choice([0, 0.002])
        values[odd] = rng.choice(STRANGE, odd.sum())
        yield values


def fingerprint():
    packed = [round_trip(values) for values in awkward_bodies()]
    assert {packing % 4 for packing, _ in packed} == {WHOLE, EXPONENTS, GRID}
    return hashlib.sha256(b"".join(words.tobytes() for _, words in packed)).hexdigest()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the other sets are those of x86")
@pytest.mark.parametrize("processor", [AVX2, GENERIC], ids=["avx2", "generic"])
def test_awkward_bodies_return_and_are_packed_alike_by_every_processor(processor):
    assert output_with(processor, "tests.exchange.test_packer") == [fingerprint()]


@pytest.mark.parametrize("words", [0, 1, 511, 512, 640, 1000, CHUNK])
@pytest.mark.parametrize("decades", [0, 3, 300])
def test_every_bit_of_unrounded_values_returns(words, decades):
    rng = np.random.default_rng([words, decades])
    values = rng.normal(size=words) * 10.0 ** np.clip(rng.normal(0, decades, words), -323, 300)
    round_trip(values)
    odd = rng.random(words) < 0.005
    values[odd] = rng.choice(STRANGE, odd.sum())
    round_trip(values)


def test_integers_return():
    rng = np.random.default_rng(2)
    for bits in range(64):
        round_trip(rng.integers(-(1 << bits), 1 << bits, 1000))
        round_trip(rng.integers(0, 1 << 10, 1000) << bits)


@pytest.mark.parametrize("spread", [7, 8])
def test_groups_of_any_order_share_exponents_just_if_they_fit(spread):
    rng, words = np.random.default_rng(spread), exponent_codec.GROUP_WORDS
    for least in range(256 - spread):
        others = rng.integers(-(1 << 63), 1 << 63, words) & ~(0xFF << 55) | 1
        orders = rng.integers(least + 1, least + spread, words)
        orders[rng.permutation(words)[:2]] = least, least + spread
        codec, _ = codec_and_bits(np.tile(others | orders << 55, 5))
        assert codec == (EXPONENTS if spread == 7 else WHOLE)


@pytest.mark.parametrize("zeros", [0, 0.1])
def test_unrounded_amplitudes_shrink_as_the_forecast_says(zeros):
    rng = np.random.default_rng(0)
    values = 1e-6 * rng.normal(size=CHUNK)
    values[: int(zeros * CHUNK)] = 0
    codec, bits = codec_and_bits(values)
    assert codec == EXPONENTS
    assert bits / 64 == pytest.approx(zeros + (1 - zeros) * UNROUNDED_SHARE, abs=0.001)


@pytest.mark.parametrize("grid_bits", [2, 5, 10.5, 30.25, 44, 46.75, 50, 58, 70])
def test_amplitudes_on_a_grid_shrink_as_the_forecast_says(grid_bits):
    values = np.random.default_rng(0).normal(size=CHUNK) * 2.0 ** (grid_bits - 63)
    _, bits = codec_and_bits(on_grid(values, 2.0**-63))
    assert bits == pytest.approx(64 * packed_share(grid_bits), abs=0.3)


def test_sizes_that_vary_widely_cost_about_a_bit_more_than_with_an_ideal_code():
    rng = np.random.default_rng(3)
    steps = np.rint(rng.normal(size=CHUNK) * 2 ** rng.normal(34, 3, CHUNK))
    widths = np.frexp(steps)[1]
    often = np.unique(widths, return_counts=True)[1] / CHUNK
    ideal = widths.mean() - often @ np.log2(often)
    assert ideal < codec_and_bits(steps * 2.0**-60)[1] < ideal + 1


def test_two_grids_in_one_body_cost_no_more_than_apart():
    values = 1e-6 * np.random.default_rng(4).normal(size=(2, CHUNK // 2))
    parts = on_grid(values[0], 2.0**-63), on_grid(values[1], 2.0**-40)
    apart = np.mean([codec_and_bits(part)[1] for part in parts])
    assert codec_and_bits(np.concatenate(parts))[1] <= apart


def test_a_value_off_the_grid_costs_only_its_group():
    values = on_grid(1e-6 * np.random.default_rng(4).normal(size=CHUNK), 2.0**-60)
    _, bits = codec_and_bits(values)
    values[0] = 1e-30
    most = (64 - bits) * grid_codec.GROUP_WORDS / CHUNK
    assert codec_and_bits(values) == (GRID, pytest.approx(bits + most, abs=0.01))


def test_values_off_the_grid_in_most_groups_leave_the_other_codec():
    values = on_grid(1e-6 * np.random.default_rng(4).normal(size=CHUNK), 2.0**-60)
    values[1::100] = 1e-12 / 3
    assert codec_and_bits(values) == (EXPONENTS, pytest.approx(64 * UNROUNDED_SHARE, abs=0.1))


@pytest.mark.parametrize("step", [2.0**-60, 2.0**-100])
def test_a_packing_with_another_length_or_codec_is_refused(step):
    values = on_grid(1e-6 * np.random.default_rng(6).normal(size=1000), step)
    packing, packed = round_trip(values)
    lengths = 0, 1, 500, len(packed) - 1, len(packed) + 1, 1002, 5000
    wrong = [length << 2 | packing % 4 for length in lengths]
    for other in *wrong, *(packing ^ bits for bits in (1, 2, 3)):
        assert not Body(1000, packed).decodes(other)


def test_no_damage_makes_the_decoder_write_outside_its_room():
    rng = np.random.default_rng(7)
    for values in awkward_bodies():
        packing, packed = round_trip(values)
        notes = packed[-12:]
        notes[rng.permutation(len(notes))[:2]] = rng.integers(-(1 << 63), 1 << 63)
        body = Body(len(values), packed)
        decode(body.address, len(values), packing)
        assert body.is_guarded


def exchange_through_a_relay(grid_bits, damaged_byte=-1):
    """Return for each rank whether the amplitudes came and its counts, and the bytes of rank 0."""
    amplitudes = on_grid(np.random.default_rng(1).normal(size=(2, 100_000)), 2.0**-grid_bits)
    relayed = multiprocessing.RawValue("q")

    def trade(mesh):
        peer, own = 1 - mesh.rank, amplitudes[mesh.rank].copy()
        mesh.exchange_buffers(Team(1), {peer: own}, {peer: own})
        tcp = mesh.exchanger.tcp
        return own.tobytes() == amplitudes[peer].tobytes(), tcp.bytes_sent, tcp.wire_bytes

    def forward(source, sink):
        while data := bytearray(source.recv(1 << 16)):
            if 0 <= damaged_byte - relayed.value < len(data):
                data[damaged_byte - relayed.value] ^= 4
            relayed.value += len(data)
            sink.sendall(data)

    def backward(source, sink):
        while data := source.recv(1 << 16):
            sink.sendall(data)

    awaited = [0, 1] if damaged_byte < 0 else [1]
    return run_through_relay(trade, forward, backward, until=awaited), relayed.value


@pytest.mark.parametrize("grid_bits", [40, 100])
def test_a_link_carries_the_packed_bytes_and_counts_them(grid_bits):
    arrived, relayed_bytes = exchange_through_a_relay(grid_bits)
    assert arrived[0][0] is True and arrived[1][0] is True
    assert relayed_bytes / 800_000 == pytest.approx(packed_share(grid_bits), abs=0.003)
    _, bytes_sent, wire_bytes = arrived[0]
    assert 0 <= bytes_sent - 800_000 < 500 and 0 <= relayed_bytes - wire_bytes < 500


@pytest.mark.parametrize("grid_bits", [40, 100])
def test_a_damaged_packed_chunk_is_refused(grid_bits):
    assert isinstance(exchange_through_a_relay(grid_bits, 300_000)[0][1], CorruptionError)


if __name__ == "__main__":
    print(fingerprint())
