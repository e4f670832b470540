"""Hermitian operators as real sums of Pauli strings."""

import math
from collections.abc import Iterable, Iterator

import numpy as np
from msgspec import Struct, field
from numpy.typing import ArrayLike

from qshard.arrays import Floats, Ints
from qshard.displays import show_briefly
from qshard.errors import InputError
from qshard.model.numbers import complex_number, number_array

MAX_QUBITS = 62
"""The one limit on qubits. An index is a signed word, with one bit more for imaginary parts."""
IMAGINARY_TOLERANCE = 1e-10
MAX_COEFFICIENT = 1e100
_MOST_IMAGINARY_SHARE = 1e-6
"""Of all coefficients together, for an operator in so large a unit that they are tiny."""

_ALL_QUBITS = (1 << MAX_QUBITS) - 1
# Three masks side by side (x, z, and the qubit named), so that a string is the sum of its factors.
_FACTOR_MASKS = {
    f"{spelling}{qubit}": ((letter in "XY") | ((letter in "YZ") << 80) | (1 << 160)) << qubit
    for letter in "IXYZ"
    for spelling in (letter, letter.lower())
    for qubit in range(MAX_QUBITS)
}


def check_width(qubits: int) -> None:
    """Raise `InputError` if a circuit has more qubits than an index can name."""
    if qubits > MAX_QUBITS:
        raise InputError(
            f"the circuit has {qubits} qubits, and at most {MAX_QUBITS} are allowed. Leave out "
            f"idle ones, or for a molecule choose an active space of up to {MAX_QUBITS // 2} "
            "orbitals"
        )


class PauliSum(Struct, frozen=True, eq=False):
    """A Hermitian operator: constant + sum of coefficients[t] * P_t.

    The Pauli strings P_t are sorted by (x, z), with no duplicate and no identity.
    On qubit k, P_t is X if bit k is set in x[t] only, Z if in z[t] only, and Y if in both.
    """

    constant: float = field(name="constant")
    x: Ints = field(name="x")
    z: Ints = field(name="z")
    coefficients: Floats = field(name="coefficients")

    __array_ufunc__ = None  # NumPy's scalars then defer to the methods below.

    @classmethod
    def from_masks(
        cls, x: ArrayLike, z: ArrayLike, coefficients: ArrayLike, constant: complex = 0.0
    ) -> "PauliSum":
        """Terms in any order. Duplicates are summed exactly, and only exact zeros are dropped.

        Imaginary parts must cancel, up to `IMAGINARY_TOLERANCE` for each string.
        """
        numbers = number_array(coefficients, "the coefficients")
        flips, signs = _masks(x), _masks(z)
        if not flips.shape == signs.shape == numbers.shape:
            raise InputError("each term needs one coefficient and two masks")
        constant = complex_number(constant, "the constant of a Pauli sum")
        numbers = np.append(numbers, constant if constant.imag else constant.real)
        check_coefficients(numbers)
        flips, signs = np.append(flips, 0), np.append(signs, 0)
        if np.iscomplexobj(numbers):
            _check_negligible(
                cls.from_masks(flips, signs, numbers.imag), float(np.abs(numbers).sum())
            )
        order, starts = group_equal_strings(flips, signs)
        flips, signs, values = flips[order], signs[order], numbers.real[order]
        sums = _exact_sums(values, starts)
        kept = np.flatnonzero(sums[1:]) + 1
        return cls(float(sums[0]) + 0.0, flips[starts[kept]], signs[starts[kept]], sums[kept])

    @classmethod
    def from_terms(cls, terms: Iterable[tuple[complex, str]]) -> "PauliSum":
        """Make a sum from pairs such as `(0.5, "X0 Y3")`. The empty string is the identity."""
        coefficients, masks = [], []
        for term in terms:
            match term:
                case (coefficient, str(string)):
                    coefficients.append(coefficient)
                    masks.append(string_masks(string))
                case _:
                    raise InputError(
                        'a term is a coefficient and then a string, such as (0.5, "X0 Y3"), '
                        f"not {term!r:.60}"
                    )
        x, z = np.array(masks, np.int64).reshape(-1, 2).T
        return cls.from_masks(x, z, coefficients)

    @property
    def qubits(self) -> int:
        """One more than the highest qubit that a term acts on."""
        return int(np.bitwise_or.reduce(self.x | self.z)).bit_length()

    def terms(self) -> Iterator[tuple[float, str]]:
        """The inverse of `from_terms`."""
        if self.constant:
            yield self.constant, ""
        columns = self.coefficients.tolist(), self.x.tolist(), self.z.tolist()
        for coefficient, x, z in zip(*columns, strict=True):
            letters = (
                "IXZY"[((x >> k) & 1) + 2 * ((z >> k) & 1)] for k in range((x | z).bit_length())
            )
            yield coefficient, " ".join(f"{p}{k}" for k, p in enumerate(letters) if p != "I")

    def checked(self) -> "PauliSum":
        """The same operator in canonical form, for one whose fields were set by hand."""
        return PauliSum.from_masks(self.x, self.z, self.coefficients, self.constant)

    def __add__(self, other: "PauliSum | complex") -> "PauliSum":
        if not isinstance(other, PauliSum):
            constant = self.constant + complex_number(other, "what is added to a Pauli sum")
            return PauliSum.from_masks(self.x, self.z, self.coefficients, constant)
        return PauliSum.from_masks(
            np.append(self.x, other.x),
            np.append(self.z, other.z),
            np.append(self.coefficients, other.coefficients),
            self.constant + other.constant,
        )

    def __mul__(self, factor: complex) -> "PauliSum":
        number = _finite_factor(factor)
        scaled = number * self.coefficients
        return PauliSum.from_masks(self.x, self.z, scaled, number * self.constant)

    __radd__ = __add__
    __rmul__ = __mul__

    def __truediv__(self, divisor: complex) -> "PauliSum":
        number = _finite_factor(divisor)
        if number == 0:
            raise InputError("a Pauli sum is divided by zero")
        scaled = self.coefficients / number
        return PauliSum.from_masks(self.x, self.z, scaled, self.constant / number)

    def __neg__(self) -> "PauliSum":
        return self * -1.0

    def __sub__(self, other: "PauliSum | complex") -> "PauliSum":
        return -(-self + other)

    def __rsub__(self, other: complex) -> "PauliSum":
        return -self + other

    def squared(self) -> "PauliSum":
        """Time and memory grow with the square of the number of terms."""
        x, z = np.append(self.x, 0), np.append(self.z, 0)
        values = np.append(self.coefficients, self.constant)
        product_x, product_z = x[:, None] ^ x, z[:, None] ^ z
        y_count = np.bitwise_count(x & z).astype(np.int64)
        turns = y_count[:, None] + y_count - np.bitwise_count(product_x & product_z)
        turns += 2 * np.bitwise_count(z[:, None] & x)
        commuting = turns % 2 == 0
        products = values[:, None] * values * (1 - (turns & 2))
        return PauliSum.from_masks(product_x[commuting], product_z[commuting], products[commuting])

    _repr_pretty_ = show_briefly


def string_masks(string: str) -> tuple[int, int]:
    """The masks x and z of a string such as "X0 Y3"."""
    factors = string.split()
    try:
        masks = sum(map(_FACTOR_MASKS.__getitem__, factors))
    except KeyError as error:
        raise InputError(
            f"{error.args[0][:40]!r} is not X, Y or Z followed by a qubit below {MAX_QUBITS}"
        ) from None
    if (masks >> 160).bit_count() != len(factors):
        raise InputError(f"a qubit occurs twice in the term {string[:200]!r}")
    return masks & _ALL_QUBITS, (masks >> 80) & _ALL_QUBITS


def group_equal_strings(x: Ints, z: Ints) -> tuple[Ints, Ints]:
    """The order that sorts strings by (x, z), and where each run of equal ones starts in it."""
    order = np.lexsort((z, x))
    return order, np.flatnonzero(np.append(True, np.diff(x[order]) | np.diff(z[order])))


def check_coefficients(values: ArrayLike) -> None:
    if not np.all(np.abs(values) < MAX_COEFFICIENT):
        raise InputError("a coefficient of the Pauli sum is not a finite number below 1e100")


def _masks(values: ArrayLike) -> Ints:
    masks = np.asarray(values)
    if masks.size and (
        masks.dtype.kind not in "iu" or masks.min() < 0 or int(masks.max()) > _ALL_QUBITS
    ):
        raise InputError(f"the masks of a term must be whole numbers of up to {MAX_QUBITS} bits")
    return masks.astype(np.int64, copy=False)


def _finite_factor(value: complex) -> complex:
    number = complex_number(value, "a factor of a Pauli sum")
    if not abs(number) < MAX_COEFFICIENT:
        raise InputError(f"the factor {value} is not a finite number below 1e100")
    return number if number.imag else number.real


def _check_negligible(imaginary: PauliSum, weight: float) -> None:
    tolerance = min(IMAGINARY_TOLERANCE, _MOST_IMAGINARY_SHARE * weight)
    if np.abs(imaginary.coefficients).max(initial=abs(imaginary.constant)) > tolerance:
        value, string = max(imaginary.terms(), key=lambda term: abs(term[0]))
        raise InputError(
            f"the operator is not Hermitian: [{string}] has the imaginary part {value:.3g}"
        )


def _exact_sums(values: Floats, starts: Ints) -> Floats:
    """The correctly rounded sum of each run of `values`."""
    sums: Floats = np.add.reduceat(values, starts)
    ends = np.append(starts[1:], len(values))
    long = np.flatnonzero(ends - starts > 2)
    if len(long):
        numbers = values.tolist()
        runs = zip(starts[long].tolist(), ends[long].tolist(), strict=True)
        sums[long] = [math.fsum(numbers[start:end]) for start, end in runs]
    return sums
