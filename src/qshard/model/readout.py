"""Which qubit each classical bit of a circuit's final measurements reads."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeAlias

from qshard.arrays import Ints
from qshard.errors import InputError
from qshard.model.numbers import whole_numbers
from qshard.numerics.bit_tables import extract_bits

Readout: TypeAlias = tuple[int, ...]
"""For each classical bit its qubit, or -1 if it stays 0."""

UNCLEAR: Readout = ()
"""The circuit measures, but it is not known into which bits."""

_MOST_BITS = 1024
_WORD_BITS = 62


def joined_registers(registers: Iterable[tuple[int, Mapping[int, int]]]) -> Readout:
    """Join registers, each a size and its measured bits' qubits. The first has the lowest bits.

    One into which nothing is measured is left out, as that beside Qiskit's `measure_all`.
    """
    used = [(size, qubits) for size, qubits in registers if qubits]
    if sum(size for size, _ in used) > _MOST_BITS:
        return UNCLEAR
    return tuple(qubits.get(bit, -1) for size, qubits in used for bit in range(size))


def checked_readout(readout: Iterable[int] | None, qubits: int) -> Readout | None:
    if readout is None:
        return None
    found = tuple(whole_numbers(readout, "the measured qubits"))
    if not all(-1 <= qubit < qubits for qubit in found):
        raise InputError(f"a circuit of {qubits} qubits cannot measure the qubits {found}")
    return found


def moved_readout(readout: Readout | None, places: Sequence[int]) -> Readout | None:
    """Return the readout of a circuit whose qubit k has gone to `places[k]`."""
    return readout and tuple(qubit if qubit < 0 else places[qubit] for qubit in readout)


def readout_after(
    earlier: Readout | None, qubits: int, touched: Iterable[int], later: Readout | None = None
) -> Readout | None:
    """Return the final measurements when gates on `touched` qubits, and `later` ones, follow.

    `earlier` is that of a circuit of `qubits` qubits. It gives way where its qubits are measured
    again, and where it was only the plain order. Otherwise its bits stay the lowest.
    """
    measured = {*(earlier or ())} - {-1}
    if earlier is None or (later and measured and measured <= {*later}):
        return later
    if UNCLEAR in (earlier, later):
        return UNCLEAR
    if measured.isdisjoint(later or ()) and measured.isdisjoint(touched):
        return (*earlier, *(later or ()))
    return UNCLEAR if changes_samples(earlier, qubits) else later


def changes_samples(readout: Readout | None, qubits: int) -> bool:
    """Whether the classical bits are anything but all qubits in their order."""
    return readout not in (None, tuple(range(qubits)))


def require_clear(readout: Readout | None) -> None:
    if readout == UNCLEAR:
        raise InputError(
            "samples give the circuit's classical bits, and its measurements do not show which "
            f"those are. Measure straight into global registers of up to {_MOST_BITS} bits that "
            "nothing else sets, after the last gate. To sample all qubits, remove the measurements"
        )


def measured_counts(states: Ints, counts: Ints, readout: Readout) -> dict[int, int]:
    """Turn the counts of basis states into those of the classical bits, in rising order."""
    outcomes = [0] * len(states)
    for first in range(0, len(readout), _WORD_BITS):
        words = extract_bits(states, readout[first : first + _WORD_BITS]).tolist()
        outcomes = [low | word << first for low, word in zip(outcomes, words, strict=True)]
    tally = Counter[int]()
    for outcome, count in zip(outcomes, counts.tolist(), strict=True):
        tally[outcome] += count
    return dict(sorted(tally.items()))
