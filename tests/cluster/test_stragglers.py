"""Naming slow machines from their heartbeats, and deciding to go on without them."""

import numpy as np
import pytest

from qshard.cluster.coordinator.pace import Sample
from qshard.cluster.coordinator.stragglers import Replacement, StragglerDetector
from tests.support.gauges import USUAL_BYTES_PER_S, Watch


def computing(seconds, due_s=None, steps=30, watch=None, exchange_s=0):
    """Steps in which each machine computes for so long, in short passes, and then all wait."""
    seconds = np.array(seconds, float)
    watch = watch or Watch(len(seconds), step_s=seconds.min() + exchange_s)
    due_s = np.ones(len(seconds)) if due_s is None else np.array(due_s)
    for _ in range(steps):
        for second in range(int(np.ceil(seconds.max())) + exchange_s):
            passes_s = np.clip(seconds - second, 0, 1)
            watch.second(passes_s, due_s * passes_s / seconds)
    return watch


def sending(link_s, seconds=60, watch=None, **others):
    """Remaps far shorter than a second. `link_s[a, b]` is the time that equal bytes take."""
    watch, far = watch or Watch(len(link_s)), 1 - np.eye(len(link_s))
    for _ in range(seconds):
        watch.second(sent=1e7 * far, sending_s=far * link_s / link_s.max(), **others)
    return watch


def reasons(watch):
    return {name: straggler.reason for name, (_, straggler) in watch.blamed.items()}


@pytest.mark.parametrize("machines", [2, 3, 4, 64])
def test_slow_arithmetic_is_named_inside_the_first_step(machines):
    watch = computing([10] * (machines - 1) + [40], steps=1)
    name = f"n{machines - 1}"
    assert reasons(watch) == {name: "its arithmetic is 4.0 times slower than the others'"}
    assert watch.blamed[name][0] < 15


@pytest.mark.parametrize("machines", [2, 3, 4, 64])
def test_arithmetic_that_is_three_times_slower_is_named_but_not_at_once(machines):
    watch, name = computing([10] * (machines - 1) + [30]), f"n{machines - 1}"
    assert reasons(watch) == {name: "its arithmetic is 3.0 times slower than the others'"}
    assert 2 < watch.blamed[name][0] < 30


def test_the_caution_after_a_replacement_asks_for_more_evidence():
    watch = computing([10, 10, 40], steps=1)
    _, straggler = watch.blamed["n2"]
    assert straggler.is_proven(watch.step_s, caution=1)
    assert not straggler.is_proven(watch.step_s, caution=2)


def test_a_machine_is_judged_by_passes_that_take_minutes():
    watch = Watch(4, step_s=600)
    for second in range(1, 1200):
        is_ending = np.array([second % 300 == 60] * 3 + [second % 300 == 0])
        watch.second(is_ending * np.array([60, 60, 60, 300]), is_ending * 60)
    assert watch.blamed.keys() == {"n3"} and watch.blamed["n3"][0] == 600
    assert watch.blamed["n3"][1].delay == pytest.approx(0.8, abs=0.1)


@pytest.mark.parametrize(("times", "tolerance", "steps"), [(3, 0.15, 3), (4, 0.05, 1)])
@pytest.mark.parametrize("machines", [3, 4, 64])
@pytest.mark.parametrize("directions", ["out", "in", "in and out"])
def test_a_slow_link_is_told_from_those_that_wait_for_it(
    machines, directions, times, tolerance, steps
):
    link_s = np.ones((machines, machines))
    link_s[1, :] *= times if "out" in directions else 1
    link_s[:, 1] *= times if "in" in directions else 1
    np.fill_diagonal(link_s, 0)
    watch = sending(link_s)
    ((name, (second, straggler)),) = watch.blamed.items()
    assert (name, straggler.part) == ("n1", "link") and second < steps * watch.step_s
    assert straggler.slowness == pytest.approx(times, abs=tolerance)


def test_the_acknowledgements_of_quick_steps_accuse_no_link():
    """These are the times of three equal machines, in steps of 20 ms."""
    link_s = np.array([[0, 0.024, 0.024], [0.02, 0, 0.007], [0.02, 0.007, 0]])
    assert not sending(link_s, watch=Watch(3, step_s=0.02), requests=50).blamed


@pytest.mark.parametrize("shares", [(3, 2, 2, 2), (1, 2, 2, 2)], ids=["late", "early"])
def test_data_that_waits_for_a_larger_shard_accuses_no_link(shares):
    passes_s = 0.3 * np.array(shares)
    link_s = 0.05 + np.maximum(0, passes_s[None, :] - passes_s[:, None])
    assert not sending(link_s, passes_s=passes_s, due_s=passes_s).blamed


def test_jobs_that_share_all_machines_excuse_none():
    assert computing([10, 10, 30], watch=Watch(3, loads=[3, 3, 3])).blamed.keys() == {"n2"}


def test_a_machine_that_adds_nothing_is_not_named_beside_one_that_does():
    link_s = np.ones((5, 5))
    link_s[1, :] = link_s[:, 1] = 4
    watch = sending(link_s, passes_s=np.array([0.06, 0.06, 0.02, 0.02, 0.02]), due_s=0.02)
    assert reasons(watch) == {"n1": "its link is 4.0 times slower than the others'"}


def test_two_slow_machines_do_not_excuse_each_other():
    assert computing([10, 30, 10, 29]).blamed.keys() == {"n1", "n3"}


def test_one_better_second_does_not_start_the_count_again():
    watch = Watch(3, step_s=1)
    for slowness in 2.5, 2.5, 1, 2.5, 2.5, 2.5:
        watch.second(np.array([0.4, 0.4, 0.4 * slowness]), 0.4)
    assert watch.blamed.keys() == {"n2"}


def test_a_smaller_slowness_needs_more_steps():
    watch = computing([10, 10, 14], steps=4)
    assert not watch.blamed
    assert computing([10, 10, 14], steps=2, watch=watch).blamed.keys() == {"n2"}


@pytest.mark.parametrize(
    "watch",
    [
        pytest.param(lambda: computing([10, 10, 30], [1, 1, 3]), id="a larger share"),
        pytest.param(lambda: computing([10, 10, 9], [4.5, 4.5, 1]), id="holds nobody up"),
        pytest.param(lambda: computing([5, 5, 10], watch=Watch(3, 5, [1, 1, 2])), id="more ranks"),
        pytest.param(lambda: computing([1, 1, 3], exchange_s=100), id="a small part of the step"),
        pytest.param(lambda: sending(np.array([[0, 9.0], [1, 0]])), id="either end of one link"),
    ],
)
def test_nobody_is_named_for(watch):
    assert not watch().blamed


def test_nobody_is_named_for_a_short_disturbance_of_a_long_step():
    watch = Watch(4, step_s=600)
    for second in range(1200):
        watch.second(np.ones(4), np.array([1, 1, 1, 0.1 if second % 100 < 30 else 1]))
    assert not watch.blamed


@pytest.mark.parametrize("machines", [4, 16])
def test_nobody_is_named_for_noise_or_congestion(machines):
    rng, watch = np.random.default_rng(machines), Watch(machines, step_s=1)
    for _ in range(500):
        passes_s = rng.uniform(0.05, 0.3) * rng.lognormal(0, 0.2, machines)
        link_s = rng.lognormal(0, 0.3, (machines, machines))
        sent = rng.uniform(1e6, 2e7) * (1 - np.eye(machines))
        watch.second(passes_s, 0.1, sent, link_s * (sent > 0))
    assert not watch.blamed and not watch.meter.slow_pairs


LASTING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a slow link")


@pytest.mark.parametrize(("times", "lasts_s"), [(1, 1), (4, 1), pytest.param(1, 5, marks=LASTING)])
def test_among_links_that_lose_packets_only_a_slow_one_is_named(times, lasts_s):
    """Real ones of 10 Mbit/s changed by a factor of about two from one second to the next."""
    rng, detector, named = np.random.default_rng(0), StragglerDetector("abcd"), {}
    for second in range(1000):
        if second % lasts_s == 0:
            links = rng.lognormal(0, 0.65, 4) * [1, times, 1, 1]
        sample = Sample(np.ones(4), np.array([np.ones(4), links]), np.array([[0.0] * 4, [1.0] * 4]))
        for each in detector.observe(sample):
            if each.is_proven(2, caution=1):
                named.setdefault(each.name, second)
    assert [*named] == ["b"] * (times > 1) and all(second < 30 for second in named.values())


def ordinary_links(seed, machines=512):
    """They range from 0.43 to 1.59 times the usual rate, and waver from second to second."""
    rng = np.random.default_rng(seed)
    rates = rng.lognormal(0, 0.25, machines).clip(0.43, 1.59)
    return rates, lambda: rng.lognormal(0, 0.2, machines)


def test_among_512_uneven_links_only_the_faulty_ones_are_named_inside_the_first_remap():
    (rates, noise), watch = ordinary_links(0), Watch(512, step_s=200)
    rates[[7, 300, 301]] = 0.1, 0.12, 0.15
    seconds = watch.remap(rates, 2e6, noise=noise)
    assert watch.blamed.keys() == {"n7", "n300", "n301"}
    assert max(second for second, _ in watch.blamed.values()) < seconds


def test_the_tail_of_an_ordinary_spread_is_not_named():
    (rates, noise), watch = ordinary_links(1), Watch(512, step_s=30)
    for _ in range(4):
        watch.remap(rates, 2e6, noise=noise)
    assert not watch.blamed and not watch.meter.slow_pairs


def test_a_machine_that_is_due_to_send_or_receive_far_more_is_not_named():
    watch, rates = Watch(64, step_s=10), np.ones(64)
    from_one = np.zeros((64, 64))
    from_one[0] = 2e7
    for pair_bytes in (from_one, 2e6, 2e6 + from_one + from_one.T, from_one.T) * 3:
        watch.remap(rates, pair_bytes)
    assert not watch.blamed


def test_a_slow_pair_is_named_and_neither_of_its_machines():
    watch, pair_rates = Watch(16, step_s=10), np.full((16, 16), np.inf)
    pair_rates[3, 9] = pair_rates[9, 3] = USUAL_BYTES_PER_S / 80
    for _ in range(3):
        watch.remap(np.ones(16), 2e7, pair_rates)
    assert watch.meter.slow_pairs.keys() == {(3, 9)} and not watch.blamed
    watch.remap(np.ones(16), 2e7)
    assert not watch.meter.slow_pairs


@pytest.mark.parametrize(
    ("ranks_left", "steps_left", "pays"),
    [(1, 100, True), (1, 1, False), (63 / 64, 100, True), (1 / 2, 100, False), (0, 100, False)],
)
def test_when_it_pays_after_the_step(ranks_left, steps_left, pays):
    assert Replacement.of(20, [0.6], 1, ranks_left, 30).pays_after_the_step(steps_left) == pays


@pytest.mark.parametrize(
    ("delays", "share_done", "steps_left", "pays"),
    [
        pytest.param([0.8], 0.1, 9, True, id="early"),
        pytest.param([0.8], 0.8, 9, False, id="late"),
        pytest.param([0.8], 0.7, 9, True, id="a spare is due anyway"),
        pytest.param([0.8], 0.7, 0, False, id="the spare would serve only this step"),
        pytest.param([0.8, 0.79], 0.1, 9, False, id="another as slow would stay"),
    ],
)
def test_when_it_pays_to_start_the_step_again(delays, share_done, steps_left, pays):
    replacement = Replacement.of(600, delays, 1, 1, launch_s=20)
    assert replacement.pays_at_once(share_done, steps_left, is_first=False) == pays


@pytest.mark.parametrize(("step_s", "second"), [(0.2, 3), (2, 5)])
def test_a_slow_link_is_named_sooner_if_steps_are_short(step_s, second):
    link_s = np.ones((4, 4))
    link_s[1, :] = link_s[:, 1] = 3
    assert sending(link_s, watch=Watch(4, step_s)).blamed["n1"][0] == second


def test_a_core_that_is_taken_for_three_seconds_is_not_named_however_short_the_steps():
    watch = Watch(4, step_s=0.1)
    for slowness in 1, 1, 2.5, 2.5, 2.5, 1, 1, 1:
        watch.second(np.array([0.4, 0.4, 0.4, 0.4 * slowness]), 0.4)
    assert not watch.blamed


@pytest.mark.parametrize(("pair_bytes", "is_named"), [(8e7, True), (1e7, False)])
def test_slow_cores_with_little_arithmetic_are_named_if_they_move_many_bytes(pair_bytes, is_named):
    watch, sent = Watch(4, step_s=2), pair_bytes * (1 - np.eye(4))
    for _ in range(10):
        watch.second(np.array([0.04, 0.04, 0.04, 0.12]), 0.04, sent, sent / pair_bytes)
    assert [*watch.blamed] == ["n3"] * is_named
