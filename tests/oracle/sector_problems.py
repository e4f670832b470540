"""Seeded circuits that conserve counts, up to 50 qubits, and operators that nearly suit them."""

import itertools
import math
from dataclasses import dataclass

import numpy as np
from scipy.stats import ortho_group, unitary_group

import qshard
from tests.oracle import sparse
from tests.oracle.oracle import Op
from tests.oracle.problems import DIAGONAL, INPUTS, Dice

MOST_STATES = 20_000


class PolynomialDice(Dice):
    def angle(self):
        text = super().angle()
        return self.angle() if "sin" in text or "cos" in text else text


@dataclass
class SectorProblem:
    dice: Dice
    qubits: int
    spin_order: str
    spins: list
    labels: np.ndarray
    """Each qubit's irreducible representation, as bits that combine by XOR."""
    real: bool
    kind: str
    ops: list


def fillings(dice, groups, most):
    while True:
        ones = [
            dice.pick([0, len(g), 1, 1, 2, 2, 2, 3, 3, len(g) - 1, len(g) - 2, *[len(g) // 2] * 5])
            for g in groups
        ]
        ones = [min(max(k, 0), len(g)) for k, g in zip(ones, groups, strict=True)]
        ones = [ones[0]] * len(ones) if dice.odds(0.3) and len(set(map(len, groups))) == 1 else ones
        if math.prod(math.comb(len(g), k) for k, g in zip(ones, groups, strict=True)) <= most:
            return ones


def conserving_matrix(dice, wires, groups, real):
    counts = [
        tuple(sum(index >> k & 1 for k, q in enumerate(wires) if q in g) for g in groups)
        for index in range(1 << len(wires))
    ]
    matrix = np.zeros((len(counts), len(counts)), complex)
    for each in sorted(set(counts)):
        own = [index for index, other in enumerate(counts) if other == each]
        draw = (ortho_group if real else unitary_group).rvs
        phase = dice.pick([1, -1]) if real else np.exp(1j * dice.rng.normal())
        matrix[np.ix_(own, own)] = draw(len(own), random_state=dice.rng) if own[1:] else phase
    return matrix


def excitation(dice, groups, labels, filled, double):
    """Mostly from filled qubits, so that a dilute state spreads."""
    for _ in range(200):
        sources, targets = [], []
        for group in (dice.pick(groups) for _ in range(1 + double)):
            near = [q for q in group if q in filled] if dice.odds(0.7) else []
            sources.append(dice.pick(near or group))
            targets.append(dice.pick(group))
        wires = targets + sources
        if len(set(wires)) == len(wires) and not np.bitwise_xor.reduce(labels[wires]):
            if filled & set(sources):
                filled |= set(wires) if dice.odds(0.5) else set()
            return wires
    return None


def sector_problem(seed, widths, orders=(1, 1, 2, 4), breaches=0.3):
    dice = PolynomialDice(seed)
    qubits, order = dice.pick(widths), dice.pick(["interleaved", "blocked"])
    half, real = qubits // 2, dice.odds(0.5)
    pairs = np.arange(2 * half).reshape(half, 2).T
    spins = (pairs if order == "interleaved" else np.arange(2 * half).reshape(2, half)).tolist()
    labels = np.zeros(qubits, int)
    labels[spins[0]] = labels[spins[1]] = dice.rng.integers(dice.pick(orders), size=half)
    kind = dice.pick([*["spins"] * 5, "total", "total", "pairs", "three", "ancillas", "idle"])
    kind = "total" if kind == "three" and qubits > 20 else kind  # Two sides must hold all three.
    every = dice.some(range(qubits), qubits)
    spare = every[: dice.pick([1, 2, 3])] * (kind in ("ancillas", "idle") and qubits > 6)
    groups = {"total": [every], "three": [every[k::3] for k in range(3)]}.get(kind, spins)
    groups = [[q for q in group if q not in spare] for group in groups]
    groups = [group for group in groups if group]
    ones = fillings(dice, groups, MOST_STATES >> len(spare))
    filled = {q for group, k in zip(groups, ones, strict=True) for q in dice.some(group, k)}
    ops = [Op("x", [q]) for q in sorted(filled)]
    for _ in range(dice.pick([0, 3, 25, 60, 60, 120])):
        ops += gates(dice, kind, groups, spins, spare, labels, filled, real)
    if dice.odds(breaches) and (wires := excitation(dice, groups, 0 * labels, filled, False)):
        breach = Op("single_excitation", wires, [f"t{INPUTS - 1}"])
        ops.insert(int(dice.rng.integers(sum(ones), len(ops) + 1)), breach)
    return SectorProblem(dice, qubits, order, spins, labels, real, kind, ops)


def gates(dice, kind, groups, spins, spare, labels, filled, real):
    used = [q for group in groups for q in group]
    if kind == "ancillas" and spare and dice.odds(0.2):
        wire, other = dice.pick(spare), dice.pick(used)
        names = ["ry", "cry", "cx", "h", "x", "cz"] + ["rx", "rzx", "rz", "cp"] * (not real)
        gate = dice.gate(names, [other, wire])
        gate.qubits = [other, wire][-len(gate.qubits) :]
        return [gate]
    if dice.odds(0.3):
        return [dice.gate(["z", "cz", "ccz"] if real else DIAGONAL, used, 0.1)]
    if kind == "pairs":
        p, q = dice.some(range(len(spins[0])), 2)
        wires = [spins[0][p], spins[1][p], spins[0][q], spins[1][q]]
        return [Op("double_excitation", wires, [dice.angle()])]
    wires = excitation(dice, groups, labels, filled, dice.odds(0.4))
    if not wires:
        return []
    if dice.odds(0.05) and not labels.any():
        wires = wires[: dice.pick([3, 4])]
        return [Op(conserving_matrix(dice, wires, groups, real), wires)]
    others = [q for q in used + spare * 3 * (kind == "ancillas") if q not in wires]
    chosen = dict.fromkeys(dice.some(others, dice.pick([0] * 6 + [1, 2])))
    controls = [(q, dice.pick([0, 1])) for q in chosen]
    if len(wires) == 2 and dice.odds(0.3):
        return [dice.gate(["swap"] if real else ["xx_plus_yy", "iswap", "swap"], wires)]
    names = [["single_excitation", "fermionic_single"], ["double_excitation", "fermionic_double"]]
    name = dice.pick(names[len(wires) > 2][: 1 if controls else 2])
    return [Op(name, wires, [dice.angle()], controls, dice.odds(0.1))]


def built(ops, qubits):
    builder = qshard.CircuitBuilder(qubits)
    names = {f"t{k}": builder.parameter(f"t{k}") for k in range(INPUTS)} | {"pi": math.pi}
    for op in ops:
        if isinstance(op.name, str):
            angles = [eval(text, names) for text in op.angles]
            add = getattr(builder, op.name)
            add(*angles, *op.qubits, controls=dict(op.controls), inverse=op.inverse)
        else:
            builder.unitary(*op.qubits, matrix=op.name)
    return builder.build()


def fermionic_operator(problem):
    """Pairs of a Hermitian matrix and the groups of modes that index it: one and two electrons."""
    dice, rng = problem.dice, problem.dice.rng
    modes, real = sorted(itertools.chain(*problem.spins)), dice.odds(0.85 if problem.real else 0.5)
    is_up = np.isin(np.arange(problem.qubits), problem.spins[0])
    mixes, symmetric = dice.odds(0.6 if problem.kind == "total" else 0.1), dice.odds(0.8)
    result = []
    for size in 1, 2:
        groups = list(itertools.combinations(modes, size))
        shape, members = (len(groups), len(groups)), np.array(groups)
        weights = rng.normal(size=shape) + (not real) * 1j * rng.normal(size=shape)
        ups, labels = is_up[members].sum(1), np.bitwise_xor.reduce(problem.labels[members], 1)
        allowed = (mixes | (ups[:, None] == ups)) & ((labels[:, None] == labels) | (not symmetric))
        allowed &= rng.random(shape) < min(dice.pick([1, 1, 1, 0.3, 0.02]), 4e4 / allowed.sum())
        allowed[tuple(rng.integers(len(groups), size=(2, dice.pick([0, 0, 0, 1, 5]))))] = True
        weights *= allowed / len(modes) ** (size - 1)
        result.append(((weights + weights.conj().T) / 4, groups))
    return result


def pauli_terms(problem, indices, count):
    """Some connect states that occur, and the others are likely to leave the sector."""
    dice, terms, real = problem.dice, {}, problem.dice.odds(0.7)
    for _ in range(count):
        x, z = (
            sum(1 << q for q in dice.some(range(problem.qubits), dice.pick([0, 1, 2, 2, 4, 9, 50])))
            for _ in range(2)
        )
        x = int(dice.pick(indices) ^ dice.pick(indices)) if dice.odds(0.6) else x
        for own in {z, z ^ x} if dice.odds(0.3) else {z}:
            if not (real and (x & own).bit_count() % 2):
                terms[x, own] = dice.pick([0.5, 0.5, float(dice.rng.normal())])
    return terms


def pauli_sum(terms, fermions=()):
    parts = [sparse.jordan_wigner(*each) for each in fermions]
    masks = np.array(list(terms), np.int64).reshape(-1, 2).T
    parts.append((*masks, np.array(list(terms.values()))))
    return qshard.PauliSum.from_masks(*map(np.concatenate, zip(*parts, strict=True)))
