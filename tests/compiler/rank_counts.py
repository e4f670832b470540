"""What plans of full size are made of, store and send on each number of ranks.

`python -m tests.compiler.rank_counts` records them anew, in about six processor minutes.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import combinations, product
from pathlib import Path
from random import Random

from qshard.compiler.planner import Planner
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.placement import place
from tests.compiler.pinned import molecule

RECORD = Path(__file__).with_suffix(".json")
RANKS = 16, 32, 64, 128, 256, 512
_DOUBLES = 600


def _reference(orbitals):
    builder = CircuitBuilder(2 * orbitals)
    for qubit in range(orbitals // 2 * 2):
        builder.x(qubit)
    return builder


def uccsd(orbitals, irreps=1):
    """Some doubles in order and then all singles, of those that keep the irrep."""
    builder, filled = _reference(orbitals), orbitals // 2
    hops = list(product(range(filled), range(filled, orbitals)))
    doubles = [(*a, *b) for a, b in product(hops, hops) if not (a[0] ^ a[1] ^ b[0] ^ b[1]) % irreps]
    rng = Random(0)
    for p, r, q, s in (each for each in doubles if rng.random() < _DOUBLES / len(doubles)):
        builder.fermionic_double(builder.parameter(), 2 * p, 2 * q + 1, 2 * r, 2 * s + 1)
    for spin, (p, r) in product(range(2), hops):
        if not (p ^ r) % irreps:
            builder.fermionic_single(builder.parameter(), 2 * p + spin, 2 * r + spin)
    return Problem(builder.build(), molecule(orbitals, irreps) * (1 / 16))


def lucj(orbitals):
    """Two orbital rotations, with phases on doubly filled orbitals between them."""
    builder = _reference(orbitals)
    for is_last in False, True:
        for spin, (_, p) in product(range(2), combinations(range(orbitals)[::-1], 2)):
            builder.fermionic_single(builder.parameter(), 2 * p + spin, 2 * p + 2 + spin)
        for p in () if is_last else range(orbitals):
            builder.cp(builder.parameter(), 2 * p, 2 * p + 1)
    return Problem(builder.build(), molecule(orbitals) * (1 / 16))


WORKLOADS = {
    "uccsd-34": lambda: uccsd(17),
    "lucj-38": lambda: lucj(19),
    "uccsd-44": lambda: uccsd(22),
    "uccsd-44-d2h": lambda: uccsd(22, irreps=8),
}


@cache
def _planner(name):
    return Planner(WORKLOADS[name](), storage="auto")


def summary(name, ranks):
    plan = _planner(name).plan(ranks)
    placement = place(plan, ranks)
    found = forecast(plan, placement, Hardware(cores_per_rank=16))
    kinds = {type(each).__name__ for each in plan.phases["hamiltonian"].passes}
    kinds |= {"late terms"} if plan.has_late_terms else set()
    kinds |= {"spin swaps" for each in plan.phases["forward"].passes if each.transposed}
    return {
        "passes": ", ".join(sorted(kinds)),
        "layouts": found.hamiltonian_layouts,
        "stored_bytes": 8 * placement.ownership.stored_doubles,
        "sent_bytes": round(found.bytes_sent),
    }


def record(names):
    stored = json.loads(RECORD.read_text()) if RECORD.exists() else {}
    with ProcessPoolExecutor(len(RANKS)) as pool:
        for name in names:
            summaries = pool.map(summary, [name] * len(RANKS), RANKS)
            stored[name] = dict(zip(RANKS, summaries, strict=True))
    RECORD.write_text(json.dumps(stored, indent=2) + "\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=list(WORKLOADS))
    record(parser.parse_args().workloads)
