"""PennyLane's observables as Pauli sums."""

from collections.abc import Hashable, Mapping, Sequence
from functools import lru_cache, reduce
from operator import matmul
from typing import Any

import numpy as np
import pennylane as qml
from scipy.sparse import coo_array

from qshard.adapters.operators import as_numbers, from_entries, hermitian_sum, tensor_product
from qshard.adapters.pennylane.autodiff import as_array, is_differentiated, is_trained
from qshard.adapters.pennylane.constants import with_constants_on_wires
from qshard.adapters.pennylane.recording import unrecorded
from qshard.arrays import Ints
from qshard.codec import encode
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS, PauliSum
from qshard.numerics.bit_tables import deposit_bits


class FixedHamiltonian(qml.operation.Operator):  # type: ignore[misc]
    """A Pauli sum as one observable, whose terms PennyLane does not walk at every call.

    It takes PennyLane's observable, or a `PauliSum` whose qubit k is wire k or `wires[k]`. It is
    for `expval` and exact `var` on this device, and keeps the coefficients that it was given.
    """

    num_params = 0
    is_verified_hermitian = True

    def __init__(self, operator: Any, wires: Any = None) -> None:
        if isinstance(operator, PauliSum):
            operator = _copied(operator)
        else:
            if is_trained(operator):
                raise InputError("a FixedHamiltonian cannot hold numbers that are differentiated")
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
        """PennyLane's transforms go by it. Its own is of the terms as printed, so not of all."""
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
        return id(self)

    def map_wires(self, wire_map: Any) -> "Moment":
        base, centre, power = self.hyperparameters.values()
        return Moment(base.map_wires(wire_map), centre, power)


def sorted_if_numbers(wires: Sequence[Any]) -> Sequence[Any]:
    return sorted(wires) if all(isinstance(wire, int | np.integer) for wire in wires) else wires


def constant_of(observable: Any) -> float:
    """The multiple of the identity in a Pauli sum, and 0 for other observables."""
    if isinstance(observable, FixedHamiltonian):
        return float(observable.hyperparameters["operator"].constant)
    if isinstance(observable, Moment):
        base, centre, _ = observable.hyperparameters.values()
        return constant_of(base) - float(centre)
    return complex((pauli_terms(observable) or {}).get(qml.pauli.PauliWord({}), 0.0)).real


def pauli_terms(op: Any) -> Any:
    """`op.pauli_rep` with the coefficients as they are now, and not as when `op` was made."""
    if op.pauli_rep is None:
        return None
    if isinstance(op, qml.ops.Sum):
        total = qml.pauli.PauliSentence()
        for part in op.operands:
            for word, weight in pauli_terms(part).items():
                total[word] = total[word] + weight
        return total
    if isinstance(op, qml.ops.SProd):
        scalar, terms = op.scalar, pauli_terms(op.base).items()
        if not (isinstance(scalar, float) or is_differentiated(scalar)):
            scalar = as_array(scalar).item()
        return qml.pauli.PauliSentence({word: scalar * weight for word, weight in terms})
    if not op.data:
        return op.pauli_rep
    if isinstance(op, qml.ops.Prod):
        return reduce(matmul, map(pauli_terms, op.operands))
    with unrecorded():
        return qml.ops.functions.bind_new_parameters(op, op.data).pauli_rep


def to_pauli_sum(observable: Any, qubit_of: Mapping[Hashable, int] | None = None) -> PauliSum:
    """A PennyLane observable as a `PauliSum`.

    Wire k is qubit k, unless `qubit_of` maps each wire to one.
    """
    qml.QueuingManager.remove(observable)  # In a quantum function it would be applied as a gate.
    refuse_batch(observable)
    if qubit_of is None:
        qubit_of = {qubit: qubit for qubit in range(MAX_QUBITS)}
        if strange := [wire for wire in observable.wires if wire not in qubit_of]:
            raise InputError(f"the wire {strange[0]!r} is not a qubit's number; give `qubit_of`")
    return _copied(shared_pauli_sum(observable, qubit_of))


def refuse_batch(observable: Any) -> None:
    """Refuse an observable with a broadcast parameter, as `default.qubit` does."""
    if getattr(observable, "batch_size", None) is not None or _has_batch_of_weights(observable):
        raise InputError(
            f"the observable {observable.name} has a batch of parameters, which only gates may "
            "have; call the QNode once for each"
        )


def _has_batch_of_weights(op: Any) -> bool:
    """Tell whether a `Hamiltonian` in it has arrays for weights, which `batch_size` leaves out."""
    if isinstance(op, Moment):
        return _has_batch_of_weights(op.hyperparameters["base"])
    if isinstance(op, qml.ops.LinearCombination):
        return any(getattr(weight, "ndim", 0) for weight in op.coeffs)
    return any(
        map(
            _has_batch_of_weights, [op.base] if hasattr(op, "base") else getattr(op, "operands", ())
        )
    )


def _copied(operator: PauliSum) -> PauliSum:
    x, z, coefficients = operator.x.copy(), operator.z.copy(), operator.coefficients.copy()
    return PauliSum(operator.constant, x, z, coefficients)


def shared_pauli_sum(observable: Any, qubit_of: Mapping[Hashable, int]) -> PauliSum:
    """`to_pauli_sum`, but the arrays may be a cache's, and so must not reach the user."""
    if isinstance(observable, FixedHamiltonian):
        fixed: PauliSum = observable.hyperparameters["operator"]
        qubits = [qubit_of[wire] for wire in observable.wires]
        if qubits == [*range(len(qubits))]:
            return fixed
        x, z = (deposit_bits(masks, qubits) for masks in (fixed.x, fixed.z))
        return PauliSum.from_masks(x, z, fixed.coefficients, fixed.constant)
    if isinstance(observable, Moment):
        base, centre, _ = observable.hyperparameters.values()
        whole = shared_pauli_sum(base, qubit_of)
        return whole - float(centre) if centre else whole
    if (sentence := pauli_terms(observable)) is not None:
        return _from_sentence(sentence, qubit_of)
    if isinstance(observable, qml.ops.Sum):
        first, *rest = (shared_pauli_sum(part, qubit_of) for part in observable.operands)
        return sum(rest, first)
    if isinstance(observable, qml.ops.SProd) and np.isreal(observable.scalar):
        return shared_pauli_sum(observable.base, qubit_of) * float(np.real(observable.scalar))
    if isinstance(observable, qml.ops.Prod) and not observable.has_overlapping_wires:
        factors = (shared_pauli_sum(part, qubit_of) for part in observable.operands)
        return reduce(tensor_product, factors)
    qubits = [qubit_of[wire] for wire in reversed(observable.wires.labels)]
    if isinstance(observable, qml.Projector) and len(observable.data[0]) == len(qubits):
        index = np.array([int("".join(str(int(bit)) for bit in observable.data[0]), 2)])
        return from_entries(index, index, np.ones(1, complex), qubits)
    refuse_batch(observable)
    dense = not isinstance(observable := with_constants_on_wires(observable), qml.SparseHamiltonian)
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
