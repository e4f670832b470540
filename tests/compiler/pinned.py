"""Problems whose plans are pinned. Their numbers need neither BLAS nor libm, so no CPU alters them.

`python -m tests.compiler.pinned` records their plans for a new `PLANNER_VERSION`, or a new problem.
With `--anew` it replaces those of the present version, which is right only until that is released.
"""

import argparse
import json
from functools import cache
from itertools import combinations, product
from pathlib import Path
from random import Random

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.planner_version import PLANNER_VERSION
from qshard.chemistry import Molecule, jordan_wigner
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import Planner
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.costs import PLANNED
from qshard.placement.dealing import split
from qshard.placement.planned_rates import PLANNED_RATES

RECORD = Path(__file__).with_suffix(".json")


def _numbers(*shape):
    """Python promises that `random()` gives the same sequence in every release. NumPy does not."""
    rng = Random(len(shape))
    return np.array([rng.random() - 0.5 for _ in range(np.prod(shape))]).reshape(shape)


@cache
def molecule(orbitals, irreps=1):
    labels = np.arange(orbitals) % irreps
    pairs = labels[:, None] ^ labels
    one, two = _numbers(orbitals, orbitals), _numbers(*[orbitals] * 4) / 16
    for axes in (1, 0, 2, 3), (0, 1, 3, 2), (2, 3, 0, 1):
        two = two + two.transpose(axes)
    one, two = (one + one.T) * (pairs == 0), two * (pairs[:, :, None, None] == pairs)
    return jordan_wigner(Molecule.from_integrals(0.0, one, two, (1, 1)))


def excitations(orbitals, electrons, gates, irreps=1, phases=False):
    """Double excitations in a scattered order, which keep the molecule's irrep."""
    builder, rng = CircuitBuilder(2 * orbitals), Random(gates)
    for qubit in range(2 * electrons):
        builder.x(qubit)
    hops = list(combinations(range(orbitals), 2))
    doubles = [
        (p, q, r, s) for (p, r), (q, s) in product(hops, hops) if not (p ^ q ^ r ^ s) % irreps
    ]
    for p, q, r, s in sorted(doubles, key=lambda _: rng.random())[:gates]:
        qubits = [2 * p, 2 * q + 1, 2 * r, 2 * s + 1]
        builder.add("double_excitation", qubits, [builder.parameter()])
        if phases:
            builder.cp(builder.parameter(), 2 * p, 2 * s + 1)
    return Problem(builder.build(), molecule(orbitals, irreps))


def coupled_cluster(orbitals, electrons):
    """Some doubles from occupied to empty orbitals, and then all such singles."""
    builder = CircuitBuilder(2 * orbitals)
    for qubit in range(2 * electrons):
        builder.x(qubit)
    hops = list(product(range(0, 2 * electrons, 2), range(2 * electrons, 2 * orbitals, 2)))
    for (p, r), (q, s) in *product(hops, hops[:1]), *product(hops[:1], hops):
        builder.fermionic_double(builder.parameter(), p, q + 1, r, s + 1)
    for spin, (p, r) in product(range(2), hops):
        builder.fermionic_single(builder.parameter(), p + spin, r + spin)
    return Problem(builder.build(), molecule(orbitals))


def jastrow(orbitals, layers=2, electrons=None):
    """Orbital rotations whose angles both spins share, with controlled phases between them."""
    builder = CircuitBuilder(2 * orbitals)
    for qubit in range(electrons or orbitals // 2 * 2):
        builder.x(qubit)
    for layer in range(layers):
        for p in range(orbitals if layer else 0):
            builder.cp(builder.parameter(), 2 * p, 2 * p + 1)
        steps = [
            (p, builder.parameter(), builder.parameter())
            for first in reversed(range(orbitals - 1))
            for p in range(first, orbitals - 1)
        ]
        for spin, (p, angle, phase) in product(range(2), steps):
            builder.fermionic_single(angle, 2 * p + spin, 2 * p + 2 + spin).p(phase, 2 * p + spin)
    return Problem(builder.build(), molecule(orbitals) * (1 / 16))


def ladder(qubits, layers, rotations=("ry",)):
    builder = CircuitBuilder(qubits)
    for layer, qubit in product(range(layers), range(qubits)):
        for name in rotations:
            builder.add(name, [qubit], [builder.parameter()])
        builder.cx(qubit, (qubit + 1 + layer) % qubits)
    return builder


def chain(qubits):
    bonds = product("XYZ", range(qubits - 1))
    return PauliSum.from_terms([(1 + k / 8, f"{axis}{k} {axis}{k + 1}") for axis, k in bonds])


def _wide_rotation():
    builder = ladder(10, 2, ("ry", "rz"))
    builder.pauli_rotation(builder.parameter(), *range(10), paulis="XY" * 5)
    return Problem(builder.build(), chain(10))


def _all_pairs():
    builder = CircuitBuilder(20)
    for _ in range(6):
        for qubit, other in combinations(range(20), 2):
            builder.cz(qubit, other)
        for qubit in range(20):
            builder.ry(builder.parameter(), qubit)
    return Problem(builder.build(), chain(20))


def _ising():
    builder = CircuitBuilder(14)
    for qubit in [*range(13)] * 2:
        builder.rxx(builder.parameter(), qubit, qubit + 1).rz(0.3 * builder.parameter() + 1, qubit)
    return Problem(builder.build(), chain(14))


def _fused():
    builder = ladder(8, 1)
    mix = [[1, 0, 0, 0], [0, 0.6, 0.8j, 0], [0, 0.8j, 0.6, 0], [0, 0, 0, 1j]]
    for qubit, turn in product(range(7), range(5)):
        builder.add("unitary", [qubit, qubit + 1], matrix=mix).p(turn / 7, qubit + turn % 2)
    return Problem(builder.build(), chain(8))


def _with_huge_integrals():
    """They are too large for rotated bases, so blocks compete with a pair pass."""
    return replace(excitations(14, 4, 30), hamiltonian=1024 * molecule(14))


def _growing():
    pool = excitations(7, 0, 50).circuit
    return replace(excitations(7, 3, 4), adaptation=Adaptation(pool, AdaptLimits()))


def _densities():
    return Problem(excitations(6, 3, 20).circuit, density_matrices="interleaved")


PROBLEMS = {
    "wide rotation": (_wide_rotation, 4, "full"),
    "fused gates": (_fused, 1, "full"),
    "tapered": (_ising, 3, "auto"),
    "real ladder": (lambda: Problem(ladder(16, 4).build(), molecule(8)), 1, "full"),
    "complex ladder": (
        lambda: Problem(ladder(18, 3, ("ry", "rz")).build(), molecule(9)),
        16,
        "full",
    ),
    "parity tour": (lambda: Problem(ladder(24, 2).build(), molecule(12, 4)), 64, "full"),
    "rotated vector": (lambda: Problem(ladder(26, 2).build(), molecule(13)), 1, "full"),
    "rotated tour": (lambda: Problem(ladder(30, 2).build(), molecule(15)), 8, "full"),
    "lent psi": (lambda: Problem(ladder(28, 2).build(), molecule(14)), 32, "full"),
    "large ladder": (lambda: Problem(ladder(32, 3).build(), chain(32)), 64, "full"),
    "turned names": (_all_pairs, 8, "full"),
    "small sector": (lambda: excitations(7, 3, 60), 1, "sector"),
    "complex sector": (lambda: excitations(9, 4, 40, phases=True), 3, "sector"),
    "irrep": (lambda: excitations(10, 5, 80, irreps=4), 4, "irrep"),
    "dilute sector": (_with_huge_integrals, 1, "sector"),
    "rotated sector": (lambda: excitations(12, 6, 10), 1, "sector"),
    "strips": (lambda: Problem(excitations(13, 6, 90).circuit, chain(26)), 1, "sector"),
    "orbital rotations": (lambda: jastrow(14), 2, "sector"),
    "half-filled sector": (lambda: excitations(14, 7, 100), 16, "sector"),
    "sector with Pauli terms": (
        lambda: Problem(excitations(10, 5, 40).circuit, chain(20)),
        5,
        "sector",
    ),
    "both spins split": (lambda: excitations(12, 6, 10), (2, 2), "sector"),
    "sector densities": (_densities, 2, "sector"),
    "full densities": (_densities, 2, "full"),
    "half storage": (lambda: coupled_cluster(8, 3), 3, "half"),
    "even storage": (lambda: coupled_cluster(12, 6), 4, "even"),
    "late terms": (lambda: coupled_cluster(8, 4), (2, 0), "sector"),
    "grown sector": (_growing, 2, "sector"),
    "grown vector": (_growing, 2, "full"),
}
"""By name: what builds the problem, the ranks or the global bits of each side, the storage."""


def plan_of(name):
    build, ranks, storage = PROBLEMS[name]
    planner = Planner(problem := build(), storage=storage)
    if isinstance(ranks, tuple):  # Only problems that take long to plan choose such a split.
        return planner._make_plan(split(planner.shapes(1)[0], *ranks))
    if name == "rotated tour":  # So shallow a circuit would lend psi.
        return planner.plan_like(planner.full_shape(ranks))
    plan = planner.with_spare(1 << 40 if name == "lent psi" else 0).plan(ranks)
    return grown_plan(plan, problem, range(0, 50, 3)) if problem.adaptation else plan


def digest_of(value):
    return codec.content_hash(codec.encode(value))[:16]


def digest_of_prices():
    return digest_of((PLANNED_RATES, PLANNED))


def record(anew):
    """Add the digests that are missing. A new version, or `anew`, replaces those that are there."""
    stored = json.loads(RECORD.read_text()) if not anew else {}
    kept = stored["digests"] if stored.get("planner_version") == PLANNER_VERSION else {}
    digests = {name: kept.get(name) or digest_of(plan_of(name)) for name in PROBLEMS}
    digests["prices"] = kept.get("prices") or digest_of_prices()
    text = json.dumps({"planner_version": PLANNER_VERSION, "digests": digests}, indent=2)
    RECORD.write_text(f"{text}\n")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--anew", action="store_true")
    record(parser.parse_args().anew)
