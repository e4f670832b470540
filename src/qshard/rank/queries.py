"""Questions about a prepared state, and their answers. None gathers a large state.

A basis state is an index whose bit k is the user's qubit k.
"""

from typing import Any, Self, TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from qshard.arrays import Complexes, Ints, Numbers
from qshard.errors import InputError

MAX_STATES = 1 << 22
"""The most amplitudes or samples that one query returns."""
MAX_LARGEST = 1 << 16
MAX_MARGINAL_QUBITS = 20
MAX_REDUCED_QUBITS = 12


class Amplitudes(Struct, frozen=True, tag=True, eq=False):
    """Answered by `States`."""

    indices: Ints


class AmplitudeBlock(Struct, frozen=True, tag=True, eq=False):
    """The matrix of the basis states `rows[i] ^ columns[j]`. Answered by `NonZeros`."""

    rows: Ints
    columns: Ints


class AllAmplitudes(Struct, frozen=True, tag=True):
    """Asks for all amplitudes of a small state, without sending their indices there and back.

    Answered by `NonZeros`.
    """


class Largest(Struct, frozen=True, tag=True):
    """The most probable basis states, in falling order. Answered by `States`."""

    count: int


class Samples(Struct, frozen=True, tag=True):
    """Independent samples, which do not depend on ranks or layout. Answered by `Shots`."""

    shots: int
    seed: int


class Counts(Struct, frozen=True, tag=True):
    """How often each state is among the `Samples` of that seed. Answered by `Tally`."""

    shots: int
    seed: int


class Marginals(Struct, frozen=True, tag=True):
    """Probabilities, with `qubits[k]` as bit k of the outcome. Answered by `Values`."""

    qubits: tuple[int, ...]


class Expectations(Struct, frozen=True, tag=True):
    """Asks for the means of the problem's observables. Answered by `Values`."""


class DensityMatrices(Struct, frozen=True, tag=True, omit_defaults=True):
    """Needs `Problem.density_matrices`. Answered by `Matrices`."""

    by_spin: bool = False


class Reduced(Struct, frozen=True, tag=True):
    """Asks for these rows of the matrix of each of `Problem.reduced`, in turn, as `Values`.

    An entry is the sum of its real and imaginary parts. No other query may go with this one.
    """

    first: int
    stop: int
    is_fermionic: bool


class ImageDensities(Struct, frozen=True, tag=True):
    """The two-particle matrix between each of these operators times the state, and the state.

    The plan is that of a `ResponsePart`. The `Values` leave out the operators' constants.
    """

    first: int
    stop: int


Query: TypeAlias = (
    Amplitudes
    | AmplitudeBlock
    | AllAmplitudes
    | Largest
    | Samples
    | Counts
    | Marginals
    | Expectations
    | DensityMatrices
    | Reduced
    | ImageDensities
)


class States(Struct, frozen=True, tag=True, eq=False):
    indices: Ints
    amplitudes: Complexes


class NonZeros(Struct, frozen=True, tag=True, eq=False):
    """Many amplitudes, without the zeros outside a sector or the imaginary parts of real ones."""

    length: int
    bitmap: NDArray[np.uint8]
    numbers: NDArray[Any]

    @classmethod
    def of(cls, amplitudes: Numbers) -> Self:
        is_kept = amplitudes.ravel() != 0
        kept = amplitudes.ravel()[is_kept]
        is_complex = np.iscomplexobj(kept) and kept.imag.any()
        return cls(len(is_kept), np.packbits(is_kept), kept if is_complex else kept.real)

    @property
    def values(self) -> Numbers:
        """The values with their zeros, in one dimension."""
        if len(self.numbers) == self.length:
            return self.numbers
        every = np.zeros(self.length, self.numbers.dtype)
        every[np.unpackbits(self.bitmap, count=self.length).view(bool)] = self.numbers
        return every


class Shots(Struct, frozen=True, tag=True, eq=False):
    """The sampled basis states, in the order in which they were drawn."""

    indices: Ints


class Tally(Struct, frozen=True, tag=True, eq=False):
    """The states that occurred, in rising order."""

    indices: Ints
    counts: Ints


class Values(Struct, frozen=True, tag=True, eq=False):
    values: NDArray[Any]


class Matrices(Struct, frozen=True, tag=True, eq=False):
    """Density matrices in PySCF's order, summed or with the spin axis of `make_rdm12s`.

    Real if the state is.
    """

    one: NDArray[Any]
    two: NDArray[Any]


Answer: TypeAlias = States | NonZeros | Shots | Tally | Values | Matrices


def check_query(query: Query, qubits: int) -> None:
    """Raise `InputError` unless a state of `qubits` qubits can answer it."""
    match query:
        case Amplitudes(indices):
            _check_range("the number of amplitudes", len(indices), 0, MAX_STATES)
            for index in indices.min(initial=0), indices.max(initial=0):
                _check_range(f"an index into {qubits} qubits", int(index), 0, (1 << qubits) - 1)
        case AllAmplitudes() if 1 << qubits > MAX_STATES:
            raise InputError(
                f"the whole state is returned up to {MAX_STATES.bit_length() - 1} qubits, "
                f"not {qubits}; measure expectation values, probabilities or samples"
            )
        case Largest(count):
            _check_range("the number of largest amplitudes", count, 1, MAX_LARGEST)
        case Samples(shots, seed) | Counts(shots, seed):
            _check_range("the number of shots", shots, 1, MAX_STATES)
            _check_range("the seed", seed, 0, (1 << 63) - 1)
        case Marginals(chosen):
            _check_range("the number of qubits in a marginal", len(chosen), 1, MAX_MARGINAL_QUBITS)
            for qubit in chosen:
                _check_range("a qubit", qubit, 0, qubits - 1)
            if len(set(chosen)) < len(chosen):
                raise InputError(f"a marginal names a qubit twice: {','.join(map(str, chosen))}")


def _check_range(what: str, value: int, least: int, most: int) -> None:
    if not least <= value <= most:
        raise InputError(f"{what} must be from {least} to {most}, not {value}")
