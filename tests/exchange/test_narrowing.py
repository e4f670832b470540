"""Bodies lose the exponent bits that their doubles share, and get every bit back."""

import multiprocessing

import numpy as np
import pytest

from qshard.errors import CorruptionError
from qshard.exchange.primitive import addresses_of
from qshard.kernels.movement.narrowing import GROUP_WORDS, code_words, narrow, widen
from qshard.kernels.team import Team
from qshard.placement.costs import NARROWED_SHARE
from tests.support.meshes import run_through_relay

GUARD = 0x5555


def round_trip(values):
    """Return the narrowed length. Only so many words reach the receiver."""
    words = len(values)
    sent, received = np.full((2, words + code_words(words) + 1), GUARD)
    sent[:words] = values.view(np.int64)
    source, target = addresses_of([sent, received]).tolist()
    length = narrow(source, words)
    received[: length or words] = sent[: length or words]
    assert not length or widen(target, length, words)
    assert received[:words].tobytes() == values.tobytes()
    assert sent[-1] == received[-1] == GUARD
    return length


@pytest.mark.parametrize("words", [0, 1, GROUP_WORDS - 1, GROUP_WORDS, 1000, 32768])
@pytest.mark.parametrize("decades", [0, 3, 300])
def test_every_bit_returns(words, decades):
    rng = np.random.default_rng([words, decades])
    values = rng.normal(size=words) * 10.0 ** np.clip(rng.normal(0, decades, words), -323, 300)
    round_trip(values)
    odd = rng.random(words) < 0.005
    values[odd] = rng.choice([0.0, -0.0, np.inf, np.nan, 5e-324], odd.sum())
    round_trip(values)


@pytest.mark.parametrize("spread", [7, 8])
def test_groups_of_any_order_are_narrowed_just_if_they_fit(spread):
    rng = np.random.default_rng(spread)
    for least in range(256 - spread):
        words = rng.integers(-(1 << 63), 1 << 63, GROUP_WORDS) & ~(0xFF << 55)
        orders = rng.integers(least + 1, least + spread, GROUP_WORDS)
        orders[rng.permutation(GROUP_WORDS)[:2]] = least, least + spread
        assert bool(round_trip(words | orders << 55)) == (spread == 7)


def test_amplitudes_shrink_as_the_forecast_says():
    values = 1e-6 * np.random.default_rng(0).normal(size=32768)
    assert round_trip(values) / len(values) == pytest.approx(NARROWED_SHARE, abs=0.001)


@pytest.mark.parametrize("length", [1, 500, 1002])
def test_a_body_whose_codes_do_not_explain_its_length_is_refused(length):
    body = np.full(1000 + code_words(1000), -1)
    assert not widen(int(addresses_of([body])[0]), length, 1000)


def exchange_through_a_relay(damaged_byte=-1):
    """Return for each rank whether the other's amplitudes came, and the bytes that rank 0 sent."""
    amplitudes = 1e-6 * np.random.default_rng(1).normal(size=(2, 100_000))
    relayed = multiprocessing.RawValue("q")

    def trade(mesh):
        peer, own = 1 - mesh.rank, amplitudes[mesh.rank].copy()
        mesh.exchange_buffers(Team(1), {peer: own}, {peer: own})
        return own.tobytes() == amplitudes[peer].tobytes()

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


def test_a_link_carries_the_narrowed_bytes():
    arrived, sent_bytes = exchange_through_a_relay()
    assert arrived[0] is True and arrived[1] is True
    assert sent_bytes / 800_000 == pytest.approx(NARROWED_SHARE, abs=0.003)


def test_a_damaged_narrowed_chunk_is_refused():
    assert isinstance(exchange_through_a_relay(300_000)[0][1], CorruptionError)
