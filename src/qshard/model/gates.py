"""The gate table: every gate's arity, help, matrix and definition."""

from collections.abc import Callable, Iterator
from functools import partial
from math import pi

import numpy as np
from msgspec import Struct

from qshard.arrays import Complexes
from qshard.model import definitions, matrices
from qshard.model.definitions import euler, excitation, phase, rotation
from qshard.model.gate import Gate
from qshard.model.matrices import SQRT_X, SWAP, H, X, Y, Z
from qshard.model.two_level import two_level_factors

PRIMITIVES = ("x", "z", "h", "swap", "gphase", "pauli_rotation", "unitary")
MAX_UNITARY_QUBITS = 6
IMAGINARY = "_imag"
"""Ends the name of a fermionic excitation whose amplitude is imaginary."""


class GateRow(Struct, frozen=True):
    """One kind of gate: how it is called, its matrix, and its decomposition."""

    name: str
    qubits: int | None
    """None for any number."""
    angles: int
    help: str
    matrix: Callable[[Gate, tuple[float, ...]], Complexes]
    """On the gate's qubits at the given angles, without its `controls` and `inverse`."""
    definition: Callable[..., list[Gate]] | None
    """Takes the angles and then the qubits. None for a primitive."""
    fermionic: bool = False
    """The angle changes sign with the parity of the qubits in `string_qubits`."""


GATES: dict[str, GateRow] = {}


def primitives(gate: Gate, widest: int = 2) -> Iterator[Gate]:
    """`gate` as `PRIMITIVES`, first to last, each with optional controls and never `inverse`.

    A "unitary" is unitary to rounding, and has one or two qubits, or up to `widest` if it is dense
    and has no controls. Zero angles are left out.
    """
    name, angles, matrix = gate.name, gate.angles, gate.matrix
    definition = GATES[name].definition
    if definition is not None:
        parts = definition(*angles, *gate.qubits)
    elif name == "unitary" and not _stays_whole(gate, widest):
        yield from two_level_factors(gate)
        return
    else:
        if matrix is not None:
            matrix = definitions.nearest_unitary(matrix.conj().T if gate.inverse else matrix)
        if gate.inverse or matrix is not None:
            angles = tuple(-angle for angle in angles)
            gate = Gate(name, gate.qubits, angles, gate.controls, False, gate.paulis, matrix)
        if angles != (0.0,):
            yield gate
        return
    frame = []
    while len(parts) > 2 and parts[0].name == "x" and parts[0] == parts[-1]:
        frame.append(parts[0])  # These flips cancel where the controls fail, so they need none.
        parts = parts[1:-1]
    yield from frame
    for part in reversed(parts) if gate.inverse else parts:
        yield from primitives(modified(part, gate.controls, gate.inverse))
    yield from reversed(frame)


def _stays_whole(unitary: Gate, widest: int) -> bool:
    """Two-level factors are quicker if sparse, and keep what they conserve in plain sight."""
    assert unitary.matrix is not None
    dense = 2 * np.count_nonzero(unitary.matrix) >= unitary.matrix.size
    return len(unitary.qubits) <= (widest if dense and not unitary.controls else 2)


def modified(gate: Gate, controls: tuple[tuple[int, int], ...], invert: bool) -> Gate:
    """`gate` under further controls, inverted if asked."""
    if not controls and not invert:
        return gate
    controls, inverse = controls + gate.controls, gate.inverse != invert
    return Gate(gate.name, gate.qubits, gate.angles, controls, inverse, gate.paulis, gate.matrix)


def string_qubits(gate: Gate) -> tuple[int, ...]:
    """The qubits that a fermionic gate reads besides its own."""
    return definitions.jordan_wigner_string(gate.qubits) if GATES[gate.name].fermionic else ()


def _row(
    name: str,
    qubits: int,
    angles: int,
    text: str,
    matrix: Callable[..., Complexes],
    definition: Callable[..., list[Gate]] | None = None,
) -> None:
    GATES[name] = GateRow(name, qubits, angles, text, lambda _, at: matrix(*at), definition)


def _alias(name: str, original: str) -> None:
    row = GATES[original]
    text = f"The same as `{original}`."
    GATES[name] = GateRow(name, row.qubits, row.angles, text, row.matrix, row.definition)


def _controlled(name: str, base: str, count: int = 1) -> None:
    row = GATES[base]
    assert row.qubits is not None

    def matrix(gate: Gate, angles: tuple[float, ...]) -> Complexes:
        return matrices.controlled(row.matrix(gate, angles), count)

    def definition(*arguments: int) -> list[Gate]:
        angles, qubits = arguments[: row.angles], arguments[row.angles :]
        return [Gate(base, qubits[count:], angles, tuple([(each, 1) for each in qubits[:count]]))]

    where = "the first qubit is 1" if count == 1 else f"the first {count} qubits are 1"
    text = f"`{base}` where {where}."
    GATES[name] = GateRow(name, row.qubits + count, row.angles, text, matrix, definition)


def _rotation(paulis: str) -> None:
    _row(
        f"r{paulis.lower()}", len(paulis), 1, f"exp(-i a/2 {paulis}).",
        lambda a: matrices.rotation(paulis, a), lambda a, *qubits: [rotation(paulis, a, *qubits)],
    )  # fmt: skip


def _fixed_phase(name: str, angle: float, text: str) -> None:
    _row(name, 1, 0, f"`p({text})`.", lambda: matrices.phase(angle), lambda q: [phase(angle, q)])


def _fermionic(name: str, modes: int, text: str) -> None:
    imaginary = name.endswith(IMAGINARY)
    GATES[name] = GateRow(
        name, modes, 1, f"{text}, with its Jordan-Wigner string.",
        lambda gate, angles: matrices.fermionic_excitation(gate.qubits, angles[0], imaginary),
        partial(definitions.fermionic_excitation, imaginary=imaginary), fermionic=True,
    )  # fmt: skip


def _on(name: str, target: int, *controls: tuple[int, int]) -> Gate:
    return Gate(name, (target,), (), controls)


# fmt: off
_row("x", 1, 0, "Pauli X.", lambda: X)
_row("z", 1, 0, "Pauli Z.", lambda: Z)
_row("h", 1, 0, "Hadamard.", lambda: H)
_row("swap", 2, 0, "Exchanges two qubits.", lambda: SWAP)
_row("gphase", 0, 1, "Multiplies the state by exp(i a).", lambda a: np.array([[np.exp(1j * a)]]))
GATES["pauli_rotation"] = GateRow(
    "pauli_rotation", None, 1, "exp(-i a/2 P) for the Pauli string in `paulis`, of any width.",
    lambda gate, angles: matrices.rotation(gate.paulis, *angles), None)
GATES["unitary"] = GateRow(
    "unitary", None, 0, f"The constant `matrix`, on up to {MAX_UNITARY_QUBITS} qubits.",
    lambda gate, _: np.asarray(gate.matrix, complex), None)

_row("id", 1, 0, "Does nothing.", lambda: matrices.PAULI["I"], lambda q: [])
_row("u0", 1, 1, "Does nothing.", lambda _: matrices.PAULI["I"], lambda _, q: [])
_row("y", 1, 0, "Pauli Y.", lambda: Y, lambda q: [_on("z", q), _on("x", q), phase(pi / 2)])
_row("p", 1, 1, "diag(1, exp(i a)).", matrices.phase, lambda a, q: [phase(a, q)])
_fixed_phase("s", pi / 2, "pi/2")
_fixed_phase("sdg", -pi / 2, "-pi/2")
_fixed_phase("t", pi / 4, "pi/4")
_fixed_phase("tdg", -pi / 4, "-pi/4")
_row("sx", 1, 0, "The square root of X: exp(i pi/4) `rx(pi/2)`.",
     lambda: SQRT_X, lambda q: [rotation("X", pi / 2, q), phase(pi / 4)])
_row("sxdg", 1, 0, "The inverse of `sx`.",
     lambda: SQRT_X.conj(), lambda q: [Gate("sx", (q,), inverse=True)])
for _paulis in ("X", "Y", "Z", "XX", "YY", "ZZ", "ZX"):
    _rotation(_paulis)
_row("r", 1, 2, "exp(-i a/2 (cos(b) X + sin(b) Y)).", matrices.phased_x_rotation,
     lambda a, b, q: [phase(-b, q), rotation("X", a, q), phase(b, q)])
_row("u3", 1, 3, "`p(c)`, then `ry(a)`, then `p(b)`.", matrices.euler, euler)
_row("u2", 1, 2, "`u3(pi/2, a, b)`.",
     lambda a, b: matrices.euler(pi / 2, a, b), lambda a, b, q: euler(pi / 2, a, b, q))

for _base in ("x", "y", "z", "h", "s", "sdg", "sx", "p", "rx", "ry", "rz", "u3", "swap"):
    _controlled(f"c{_base}", _base)
_controlled("ccx", "x", 2)
_controlled("ccz", "z", 2)
_controlled("c3x", "x", 3)
_controlled("c4x", "x", 4)
_controlled("c3sqrtx", "sx", 3)
_row("cu", 2, 4, "exp(i d) `u3(a, b, c)` where the first qubit is 1.",
     lambda a, b, c, d: matrices.controlled(np.exp(1j * d) * matrices.euler(a, b, c)),
     lambda a, b, c, d, p, q: [phase(d, p), Gate("cu3", (p, q), (a, b, c))])
_row("rccx", 3, 0, "`ccx` up to relative phases: Y where the controls are 11, Z where 10.",
     lambda: matrices.selected(2, {0b01: Z, 0b11: Y}),
     lambda a, b, t: [_on("z", t, (a, 1)), _on("x", t, (a, 1), (b, 1)), phase(pi / 2, a, b)])
_row("rc3x", 4, 0, "`c3x` up to relative phases: iY where the controls are 111, iZ where 110.",
     lambda: matrices.selected(3, {0b011: 1j * Z, 0b111: 1j * Y}),
     lambda a, b, c, t: [_on("z", t, (a, 1), (b, 1)), Gate("c3x", (a, b, c, t)),
                         phase(pi / 2, a, b), phase(pi / 2, a, b, c)])
_row("iswap", 2, 0, "`swap`, times i where the qubits differ.",
     lambda: matrices.two_level(2, (1, 2), 1j * X),
     lambda a, b: [Gate("swap", (a, b)), _on("z", b, (a, 1)), phase(pi / 2, a), phase(pi / 2, b)])

_row("xx_plus_yy", 2, 2, "exp(-i a/4 (XX + YY)), between `p(b)` and `p(-b)` on the first qubit.",
     lambda a, b: matrices.two_level(2, (1, 2), matrices.phased_x_rotation(a, b)),
     definitions.xx_plus_yy)
_row("single_excitation", 2, 1, "Takes 01 to cos(a/2) 01 + sin(a/2) 10.",
     lambda a: matrices.two_level(2, (0b10, 0b01), matrices.rotation("Y", a)),
     lambda a, *qubits: excitation(a, qubits))
_row("double_excitation", 4, 1, "Takes 0011 to cos(a/2) 0011 + sin(a/2) 1100.",
     lambda a: matrices.two_level(4, (0b1100, 0b0011), matrices.rotation("Y", a)),
     lambda a, *qubits: excitation(a, qubits))
_row("givens", 2, 1, "Takes 01 to cos(a) 01 + sin(a) 10.",
     lambda a: matrices.two_level(2, (0b10, 0b01), matrices.rotation("Y", 2 * a)),
     lambda a, *qubits: excitation(2.0 * a, qubits))
_fermionic("fermionic_single", 2, "On p, q: exp(a/2 (p† q - h.c.))")
_fermionic("fermionic_double", 4, "On p, q, r, s: exp(a/2 (p† q† s r - h.c.))")
_fermionic("fermionic_single_imag", 2, "On p, q: exp(i a/2 (p† q + h.c.))")
_fermionic("fermionic_double_imag", 4, "On p, q, r, s: exp(i a/2 (p† q† s r + h.c.))")

for _name, _original in (("U", "u3"), ("u", "u3"), ("u1", "p"), ("phase", "p"),
                         ("CX", "cx"), ("cu1", "cp"), ("cphase", "cp")):
    _alias(_name, _original)
# fmt: on
