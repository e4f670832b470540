"""PennyLane's observables as Pauli sums."""

from collections.abc import Hashable, Mapping, Sequence
from functools import lru_cache, reduce
from typing import Any

import numpy as np
import pennylane as qml
from scipy.sparse import coo_array

from qshard.adapters.operators import as_numbers, from_entries, hermitian_sum, tensor_product
from qshard.arrays import Ints
from qshard.codec import encode
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS, PauliSum
from qshard.numerics.bit_tables import deposit_bits


class FixedHamiltonian(qml.operation.Operator):  # type: ignore[misc]
    """A Pauli sum as one observable, whose terms PennyLane does not walk at every call.

    It takes PennyLane's observable, or a `PauliSum` whose qubit k is wire k or `wires[k]`. It is
    for `expval` and exact `var` on this device.
    """

    num_params = 0
    is_verified_hermitian = True

    def __init__(self, operator: Any, wires: Any = None) -> None:
        if not isinstance(operator, PauliSum):
            wires = sorted_if_numbers(operator.wires.labels) if wires is None else wires
            operator = to_pauli_sum(operator, {wire: k for k, wire in enumerate(wires)})
        super().__init__(wires=range(max(operator.qubits, 1)) if wires is None else wires)
        if len(self.wires) < operator.qubits:
            raise InputError(
                f"the operator has {operator.qubits} qubits, and so needs as many wires"
            )
        self.hyperparameters["operator"] = operator

    @property
    def hash(self) -> int:
        """PennyLane's cache goes by it. Its own hash is of the terms as printed, so not of all."""
        return hash((self.name, self.wires, encode(self.hyperparameters["operator"])))


class Moment(qml.operation.Operator):  # type: ignore[misc]
    """The observable (base - centre)^power, for the powers 1 and 2.

    It has no numbers that PennyLane would walk or shift. The square is never multiplied out.
    """

    num_params = 0
    is_verified_hermitian = True

    def __init__(self, base: Any, centre: float, power: int) -> None:
        super().__init__(wires=base.wires)
        self.hyperparameters.update(base=base, centre=centre, power=power)

    @property
    def hash(self) -> int:
        return hash((self.name, *self.hyperparameters.values()))

    def map_wires(self, wire_map: Any) -> "Moment":
        base, centre, power = self.hyperparameters.values()
        return Moment(base.map_wires(wire_map), centre, power)

    def diagonalizing_gates(self) -> Any:
        return self.hyperparameters["base"].diagonalizing_gates()

    def eigvals(self) -> Any:
        base, centre, power = self.hyperparameters.values()
        return (np.real(qml.math.unwrap(base.eigvals())) - centre) ** power


def sorted_if_numbers(wires: Sequence[Any]) -> Sequence[Any]:
    return sorted(wires) if all(isinstance(wire, int | np.integer) for wire in wires) else wires


def constant_of(observable: Any) -> float:
    """The multiple of the identity in a Pauli sum, and 0 for other observables."""
    if isinstance(observable, FixedHamiltonian):
        return float(observable.hyperparameters["operator"].constant)
    return complex((observable.pauli_rep or {}).get(qml.pauli.PauliWord({}), 0.0)).real


def to_pauli_sum(observable: Any, qubit_of: Mapping[Hashable, int] | None = None) -> PauliSum:
    """A PennyLane observable as a `PauliSum`.

    Wire k is qubit k, unless `qubit_of` maps each wire to one.
    """
    if qubit_of is None:
        qubit_of = {qubit: qubit for qubit in range(MAX_QUBITS)}
        if strange := [wire for wire in observable.wires if wire not in qubit_of]:
            raise InputError(f"the wire {strange[0]!r} is not a qubit's number; give `qubit_of`")
    if isinstance(observable, FixedHamiltonian):
        fixed: PauliSum = observable.hyperparameters["operator"]
        qubits = [qubit_of[wire] for wire in observable.wires]
        if qubits == [*range(len(qubits))]:
            return fixed
        x, z = (deposit_bits(masks, qubits) for masks in (fixed.x, fixed.z))
        return PauliSum.from_masks(x, z, fixed.coefficients, fixed.constant)
    if isinstance(observable, Moment):
        base, centre, _ = observable.hyperparameters.values()
        whole = to_pauli_sum(base, qubit_of)
        return whole - float(centre) if centre else whole
    if (sentence := observable.pauli_rep) is not None:
        return _from_sentence(sentence, qubit_of)
    if isinstance(observable, qml.ops.Sum):
        first, *rest = (to_pauli_sum(part, qubit_of) for part in observable.operands)
        return sum(rest, first)
    if isinstance(observable, qml.ops.SProd) and np.isreal(observable.scalar):
        return to_pauli_sum(observable.base, qubit_of) * float(np.real(observable.scalar))
    if isinstance(observable, qml.ops.Prod) and not observable.has_overlapping_wires:
        factors = (to_pauli_sum(part, qubit_of) for part in observable.operands)
        return reduce(tensor_product, factors)
    qubits = [qubit_of[wire] for wire in reversed(observable.wires.labels)]
    if isinstance(observable, qml.Projector) and len(observable.data[0]) == len(qubits):
        index = np.array([int("".join(str(int(bit)) for bit in observable.data[0]), 2)])
        return from_entries(index, index, np.ones(1, complex), qubits)
    dense = not isinstance(observable, qml.SparseHamiltonian)
    matrix = coo_array(qml.matrix(observable) if dense else observable.sparse_matrix())
    return from_entries(matrix.row, matrix.col, matrix.data, qubits)


def _from_sentence(sentence: Any, qubit_of: Mapping[Hashable, int]) -> PauliSum:
    coefficients = as_numbers([*sentence.values()]).tobytes()
    return _sum_of(_PauliWords(sentence), tuple(qubit_of.items()), coefficients)


class _PauliWords(list[Any]):
    """A cache key that is quick to compare when it holds the very same immutable words again."""

    def __hash__(self) -> int:  # type: ignore[override]
        return len(self)


@lru_cache(maxsize=8)
def _sum_of(
    words: _PauliWords, qubits: tuple[tuple[Hashable, int], ...], numbers: bytes
) -> PauliSum:
    x, z = _masks(words, qubits)
    return hermitian_sum(x, z, np.frombuffer(numbers, complex))


@lru_cache(maxsize=8)
def _masks(words: _PauliWords, qubits: tuple[tuple[Hashable, int], ...]) -> Ints:
    """A word's two masks are summed as one integer, with z above x."""
    letters = {"X": 1, "Y": 1 | (1 << 64), "Z": 1 << 64}
    bits = {(wire, p): letters[p] << qubit for wire, qubit in qubits for p in letters}
    packed = [sum(map(bits.__getitem__, word.items())).to_bytes(16, "little") for word in words]
    return np.frombuffer(b"".join(packed), "<i8").reshape(-1, 2).T
