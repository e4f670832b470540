"""Finds the parities of a circuit, and a qubit to leave out for each."""

from collections.abc import Iterator
from contextlib import suppress
from itertools import product

from msgspec.structs import replace

from qshard.arithmetic.operations import Flip, LoweredCircuit, Rotation, Sign
from qshard.compiler.tapering.circuits import NotTapered, factors_of, without_last
from qshard.compiler.tapering.strings import String, anchor_of, clifford_quarters
from qshard.model.symmetry import kept_parities
from qshard.numerics.gf2 import combine, echelon_form, restrict, units
from qshard.state.layout import mask_of, members_of
from qshard.state.tapering import TaperedQubit, Tapering

FEWEST_QUBITS = 9
"""Of a tapered state. Below that a step's time does not depend on its size."""
_MOST_FLIPPING = 4
"""Each parity that flips qubits doubles the scans that draw samples."""


def find_tapering(circuit: LoweredCircuit, *, only_z: bool) -> Tapering:
    """As many qubits as can be left out. Any first few of them are a tapering too."""
    tapering: Tapering = ()
    while circuit.qubits - len(tapering) > FEWEST_QUBITS:
        may_flip = not only_z and sum(each.x > 0 for each in tapering) < _MOST_FLIPPING
        if not (found := next(_longer(circuit, tapering, may_flip), None)):
            break
        circuit, tapering = found
    return tapering


def _longer(
    circuit: LoweredCircuit, tapering: Tapering, may_flip: bool
) -> Iterator[tuple[LoweredCircuit, Tapering]]:
    """With one qubit more. The best is that on which the fewest rotations become wider."""
    strings = [each for each in _kept_strings(circuit, tapering) if may_flip or not each.x]
    if not strings:
        return
    is_plain = [
        isinstance(each, Rotation) and clifford_quarters(each, circuit.angles) is None
        for each in circuit.operations
    ]
    pairs = list(zip(circuit.operations, is_plain, strict=True))
    rotations = [each for each, plain in pairs if plain and isinstance(each, Rotation)]
    # Rotations seldom rule a qubit out, so the other gates are tried first.
    others = replace(circuit, operations=tuple(each for each, plain in pairs if not plain))
    for string in strings:
        masks = [each.x if string.x else each.z for each in rotations]
        qubits = members_of(string.x or string.z)[::-1]
        by_cost = sorted(qubits, key=lambda qubit: sum(mask >> qubit & 1 for mask in masks))
        _, x, z = _commuting(string, tapering)
        for qubit, negative in product(by_cost, (False, True)):
            longer = (*tapering, TaperedQubit(qubit, x, z, negative))
            with suppress(NotTapered):
                without_last(others, longer)
                yield without_last(circuit, longer), longer


def _kept_strings(circuit: LoweredCircuit, tapering: Tapering) -> list[String]:
    """Up to signs, a basis of the parities at the circuit's end, those of Z alone first.

    At the start each qubit's Z is a parity. Clifford gates turn these into other strings, and to
    any other gate they are qubits of which it flips some. `xs[q]` has those that have X on qubit q.
    """
    every = (1 << circuit.qubits) - 1
    xs, zs, flips = [0] * circuit.qubits, units(every), set[int]()
    for each in circuit.operations:
        quarters = clifford_quarters(each, circuit.angles)
        if quarters is None:
            flips.update(combine(zs, x) ^ combine(xs, z) for _, x, z in factors_of(each))
        elif isinstance(each, Rotation) and quarters & 1:
            qubit = (each.x | each.z).bit_length() - 1
            changed = combine(zs, each.x) ^ combine(xs, each.z)
            xs[qubit] ^= changed * bool(each.x)
            zs[qubit] ^= changed * bool(each.z)
        elif isinstance(each, Flip) and each.controls:
            control = each.controls.bit_length() - 1
            xs[each.target] ^= xs[control]
            zs[control] ^= zs[each.target]
        elif isinstance(each, Sign) and each.qubits.bit_count() == 2:
            one, other = members_of(each.qubits)
            zs[one] ^= xs[other]
            zs[other] ^= xs[one]
    kept = kept_parities(flips, every & ~mask_of(each.qubit for each in tapering))
    strings = echelon_form(restrict(each, xs) << 64 | restrict(each, zs) for each in kept)
    return [String(0, *divmod(each, 1 << 64)) for each in strings]


def _commuting(string: String, tapering: Tapering) -> String:
    """The parity of the whole state that is this one of the stored state."""
    for each in reversed(tapering):
        if not string.commutes(String(0, each.x, each.z)):
            string = string.times(anchor_of(each))
    return string
