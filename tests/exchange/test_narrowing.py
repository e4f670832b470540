"""Bodies lose the exponent bits that their doubles share, and get every bit back."""

import numpy as np
import pytest

from qshard.exchange.primitive import addresses_of
from qshard.forecast.hardware import NARROWED_SHARE
from qshard.kernels.movement.narrowing import GROUP_WORDS, code_words, narrow, widen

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
