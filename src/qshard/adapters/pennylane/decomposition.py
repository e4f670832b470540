"""Rewrites a tape's operations as those that the device takes as they are.

PennyLane's decompositions serve for most. Not for prepared states, matrices and exponentials, where
they are missing, drop small numbers, or have no derivative at ordinary points.
"""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import pennylane as qml
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError
from scipy.linalg import fractional_matrix_power
from scipy.sparse import issparse

from qshard.adapters.pennylane.autodiff import (
    as_array,
    is_differentiated,
    is_free_variable,
    is_known,
    is_trained,
    numbers_of,
)
from qshard.adapters.pennylane.basis_rotation import basis_rotation
from qshard.adapters.pennylane.constants import with_constants_on_wires
from qshard.adapters.pennylane.gates import FixedState, is_native
from qshard.adapters.pennylane.observables import pauli_terms
from qshard.adapters.pennylane.recording import unrecorded
from qshard.adapters.pennylane.trained_matrices import (
    MAX_TRAINED_WIRES,
    check_trainable_width,
    controlled,
    exponential,
    matrix_of,
    phase_gates,
    trained_preparation,
    trained_state,
    trained_unitary,
)
from qshard.adapters.pennylane.unitarity import if_checked, if_stays_unitary, if_unitary
from qshard.adapters.synthesis import check_diagonalisable, commuting_blocks

_MOST_MATRIX_WIRES = 10
_STATE_PREPARATIONS = (qml.StatePrep, qml.MottonenStatePreparation)
_SUPERPOSITIONS = (qml.Superposition, qml.SumOfSlatersPrep)
_DEFINED_BY_MATRIX = (qml.QubitUnitary, qml.SpecialUnitary, qml.BlockEncode)


@qml.transform  # type: ignore[untyped-decorator]
def decompose(tape: Any) -> Any:
    """The tape with native operations only."""
    if all(map(is_native, tape.operations)):
        return (tape,), null_postprocessing
    tapes, postprocessing = [tape], null_postprocessing
    first, *later = tape.operations
    takes_batch = isinstance(first, _STATE_PREPARATIONS) and not is_trained(first)
    if any(map(_is_batch_of_states, later if takes_batch else tape.operations)):
        tapes, postprocessing = _split(tape)  # Mottonen takes no batch.
    with unrecorded():
        native = [list(native_operations(each.operations, used_wires=set())) for each in tapes]
    pairs = zip(tapes, native, strict=True)
    # `copy` would also copy each term of each observable.
    return [type(each)(own, each.measurements, each.shots) for each, own in pairs], postprocessing


def _split(tape: Any) -> Any:
    """A tape for each member of the batch.

    Only native gates surely show their batch, and keep their meaning when PennyLane rebinds them.
    """
    operations: list[Any] = []
    used_wires: set[Any] = set()
    with unrecorded():
        for op in tape.operations:
            if _is_batch_of_states(op):
                operations.append(op)
                used_wires.update(op.wires.labels)
            else:
                operations += native_operations([op], used_wires)
        return qml.transforms.broadcast_expand(
            type(tape)(operations, tape.measurements, tape.shots)
        )


def _is_batch_of_states(op: Any) -> bool:
    if isinstance(op, qml.ops.Controlled | qml.ops.Adjoint | qml.ops.Pow):
        return _is_batch_of_states(op.base)
    return isinstance(op, _STATE_PREPARATIONS) and op.batch_size is not None


def native_operations(
    operations: Iterable[Any], used_wires: set[Any] | None = None, in_matrix: bool = False
) -> Iterator[Any]:
    """Wires outside `used_wires` are still 0. With None, no wire is known to be.

    `in_matrix` says that they are parts of an operation that `default.qubit` takes as a matrix.
    """
    for op in operations:
        if is_native(op):
            yield op
            if used_wires is not None:
                used_wires.update(op.wires.labels)
        else:
            is_whole = in_matrix or (isinstance(op, qml.ops.Prod) and op.has_matrix)
            yield from native_operations(_parts(op, used_wires, in_matrix), used_wires, is_whole)


def _parts(op: Any, used_wires: set[Any] | None, in_matrix: bool) -> list[Any]:
    if isinstance(op, _STATE_PREPARATIONS) or (
        isinstance(op, qml.MultiplexerStatePreparation) and is_trained(op)
    ):
        return _state_preparation(op, used_wires is not None and used_wires.isdisjoint(op.wires))
    if isinstance(op, _SUPERPOSITIONS) and _is_fixed_start(op, used_wires):
        return [_superposed(op)]
    if isinstance(op, qml.ops.Controlled):
        parts = native_operations([op.base], None if used_wires is None else set(used_wires), True)
        return [controlled(part, op.control_wires, op.control_values) for part in parts]
    if isinstance(op, qml.ops.Adjoint):
        return [qml.ops.Adjoint(part) for part in native_operations([op.base], None, True)][::-1]
    if isinstance(op, qml.ops.Pow):
        return _power(op, in_matrix)
    if isinstance(op, qml.ops.Exp) and op.base.pauli_rep is not None:
        return _pauli_exponential(op)
    if type(op) is qml.MultiRZ:
        return [qml.PauliRot(op.data[0], "Z" * len(op.wires), op.wires)]
    if isinstance(op, qml.BasisRotation):
        return basis_rotation(op)
    if isinstance(op, qml.DiagonalQubitUnitary):
        [diagonal] = op.data
        diagonal = if_unitary(diagonal, diagonal[..., None, None], op.name)
        if not is_trained(op):
            return phase_gates(np.angle(as_array(diagonal)), op.wires.labels)
        diagonal = if_stays_unitary(diagonal, diagonal, qml.math.abs(diagonal), op.name)
        return list(op.compute_decomposition(diagonal, op.wires))
    if isinstance(op, qml.ops.SProd) and is_differentiated(op.scalar) and op.has_decomposition:
        scalar = if_unitary(op.scalar, qml.math.reshape(op.scalar, (-1, 1, 1)), op.name)
        scalar = if_stays_unitary(scalar, op.scalar, qml.math.abs(op.scalar), op.name)
        return [qml.GlobalPhase(-qml.math.angle(scalar)), op.base]
    if (
        isinstance(op, qml.BlockEncode)
        and is_trained(op)
        and qml.math.get_interface(*op.data) == "torch"
    ):
        raise DeviceError(
            "PennyLane's BlockEncode detaches PyTorch's matrices; use autograd or JAX"
        )
    if not _is_better_as_matrix(op) and op.has_decomposition:
        return _decomposition(op)
    return _from_matrix(op)


def _decomposition(op: Any) -> list[Any]:
    """PennyLane's, unless its numbers have left the trace."""
    if isinstance(op, qml.BasisState) or not is_trained(op):
        return list(op.decomposition())
    if type(op) is qml.FABLE and op.hyperparameters["tol"] == 0:
        # Or it leaves out the rotations whose angle is 0 at this point.
        return list(op.compute_decomposition(op.data[0], op.wires, tol=-1))
    parts = list(op.decomposition())
    if any(map(numbers_of, parts)) and not any(map(is_trained, parts)):
        raise DeviceError(
            f"PennyLane's decomposition of {op.name} has no derivative in this interface; "
            "build it from gates, or try JAX"
        )
    return parts


def _power(op: Any, in_matrix: bool) -> list[Any]:
    """A fraction gives the matrix's principal power, or the scaled angle if that is trainable.

    The two differ beyond half a turn. This is the choice of `default.qubit`.
    """
    is_traced = is_differentiated(op.z)
    if not is_traced and np.ndim(op.z) == 0 and float(op.z).is_integer():
        if op.z == 0 and op.batch_size is not None:  # The results keep their batch.
            return [qml.GlobalPhase(np.zeros(op.batch_size))]
        parts = _scaled_angles(op)
        if parts is None:
            return [op.base if op.z > 0 else qml.ops.Adjoint(op.base)] * abs(int(op.z))
        return parts
    is_marked = any(map(qml.math.requires_grad, op.data))
    is_principal = (in_matrix or not is_marked) and op.has_matrix
    if is_principal and not is_trained(op) and len(op.wires) <= MAX_TRAINED_WIRES:
        return _from_matrix(op)
    if (parts := _scaled_angles(op)) is None:
        return _from_matrix(op)
    is_checkable = len(op.wires) <= _MOST_MATRIX_WIRES and all(map(is_known, numbers_of(op)))
    if is_principal and is_checkable and not _is_principal_power(op, parts):
        if not is_trained(op):
            return _from_matrix(op)
        raise DeviceError(
            f"{op.name} is the principal power of a gate that turns beyond half a turn, which has "
            "no derivative here; multiply the gate's angle instead"
        )
    return parts


def _scaled_angles(op: Any) -> list[Any] | None:
    """PennyLane's decomposition of a power fails wherever it meets an exponential."""
    base = inner = op.base
    while isinstance(inner, qml.ops.Controlled):
        inner = inner.base
    if isinstance(base, qml.ops.Exp):
        return [qml.ops.Exp(base.base, base.coeff * op.z)]
    if isinstance(inner, qml.ops.Exp):
        return [controlled(qml.ops.Pow(base.base, op.z), base.control_wires, base.control_values)]
    return _decomposition(op) if op.has_decomposition else None


def _is_principal_power(op: Any, parts: list[Any]) -> bool:
    if (base := as_array(matrix_of(op.base))).ndim > 2 or np.ndim(as_array(op.z)):
        return True  # `default.qubit` has no such power of a batch.
    scaled = np.eye(len(base))
    for part in parts:
        scaled = qml.math.expand_matrix(as_array(matrix_of(part)), part.wires, op.wires) @ scaled
    return np.allclose(fractional_matrix_power(base, float(as_array(op.z))), scaled, 0, 1e-5)


def _is_better_as_matrix(op: Any) -> bool:
    if isinstance(op, qml.ops.Exp) and op.base.batch_size is not None:
        return True
    return isinstance(op, _DEFINED_BY_MATRIX) or (
        op.has_matrix and _borrows_its_decomposition(type(op))
    )


def _borrows_its_decomposition(kind: Any) -> bool:
    """PennyLane then finds one by the class's name, which a user's class may share with its own."""
    return bool(
        not kind.__module__.startswith("pennylane.")
        and kind.decomposition is qml.operation.Operator.decomposition
        and kind.compute_decomposition is qml.operation.Operator.compute_decomposition
    )


def _from_matrix(op: Any) -> list[Any]:
    op = with_constants_on_wires(op)
    if not (op.has_matrix or op.has_sparse_matrix):
        raise DeviceError(
            f"Operator {op} not supported with qshard.qubit and does not provide a decomposition."
        )
    if is_trained(op):
        if isinstance(op, qml.QubitUnitary) and is_free_variable(op.data[0]):
            raise DeviceError(
                "a gradient by the entries of a QubitUnitary needs matrices that are not unitary; "
                "build the matrix from trained angles, or use qml.SpecialUnitary"
            )
        if isinstance(op, qml.ops.Pow):
            raise DeviceError(
                f"PennyLane's matrix of {op.name} has no derivative; use qml.evolve, or multiply "
                "the gate's angle instead"
            )
        check_trainable_width(op.name, op.wires)
        if not is_differentiated(matrix := matrix_of(op)):
            raise DeviceError(
                f"PennyLane's matrix of {op.name} has no derivative in this interface"
            )
        return trained_unitary(matrix, op.wires.labels, op.name)
    if len(op.wires) > _MOST_MATRIX_WIRES:
        raise DeviceError(
            f"{op.name} is known only by its matrix, on {len(op.wires)} wires, and the limit is "
            f"{_MOST_MATRIX_WIRES}; build it from gates"
        )
    matrix = as_array(op.matrix()) if op.has_matrix else op.sparse_matrix().toarray()
    return [qml.QubitUnitary(matrix, op.wires)]


def _state_preparation(op: Any, is_first: bool) -> list[Any]:
    """On wires that were used before, it is Mottonen's unitary, as on `default.qubit`."""
    [state], wires = op.data, op.wires.labels
    if op.batch_size is not None and (is_trained(op) or not is_first):
        raise DeviceError(f"{op.name} of a batch lies inside another operation; apply it directly")
    if not issparse(state) and is_differentiated(state):
        return (trained_state if is_first else trained_preparation)(state, wires)
    if not is_first:
        dense = state.toarray().ravel() if issparse(state) else state
        parts: list[Any] = qml.MottonenStatePreparation.compute_decomposition(dense, op.wires)
        return parts
    if issparse(state):
        entries = state.tocoo(copy=True)
        entries.sum_duplicates()
        return [FixedState(entries.data, wires, indices=entries.coords[-1].astype(np.int64))]
    return [FixedState(as_array(state), wires)]


def _is_fixed_start(op: Any, used_wires: set[Any] | None) -> bool:
    return used_wires is not None and used_wires.isdisjoint(op.wires) and not is_trained(op)


def _superposed(op: Any) -> Any:
    """Work wires end in 0, and so are not needed."""
    fields = op.hyperparameters
    wires = fields.get("target_wires", op.wires)
    indices = np.array(fields["indices" if "indices" in fields else "bases"], np.int64)
    if indices.ndim == 2:
        indices = indices @ (1 << np.arange(len(wires)))[::-1]
    order = np.argsort(indices)
    return FixedState(as_array(op.data[0])[order], wires, indices=indices[order])


def _pauli_exponential(op: Any) -> list[Any]:
    """A term that commutes with all others is one rotation. The rest are diagonalised in blocks."""
    time = 1j * op.coeff
    terms = list(pauli_terms(op.base).items())
    x, z = (
        np.array([[word[wire] in letters for wire in op.wires] for word, _ in terms], bool)
        for letters in ("XY", "YZ")
    )
    parts = []
    if is_trained(op) and _has_complex_exponent(op, [weight for _, weight in terms]):
        exponents = sum(time * weight * (1 + np.sin(k) ** 2) for k, (_, weight) in enumerate(terms))
        time = if_stays_unitary(time, exponents, qml.math.imag(exponents), op.name)
    for block in commuting_blocks(x, z) if terms else ():
        own = dict(terms[k] for k in block)
        if len(own) == 1:
            [(word, weight)] = own.items()
            angle, letters = _real(time * weight, op), "".join(word.values())
            parts.append(
                qml.PauliRot(2 * angle, letters, list(word)) if word else qml.GlobalPhase(angle)
            )
        else:
            parts += _block_exponential(own, time, op)
    return parts


def _has_complex_exponent(op: Any, weights: list[Any]) -> bool:
    """Tell whether an exponential has numbers that could take it out of the unitaries."""
    if type(op) is not qml.ops.Evolution:
        return True
    return any(
        is_differentiated(number) or as_array(number).imag.any()
        for number in (op.data[0], *weights)
        if "complex" in qml.math.get_dtype_name(number)
    )


def _block_exponential(terms: dict[Any, Any], time: Any, op: Any) -> list[Any]:
    wires = [wire for wire in op.wires if any(wire in word for word in terms)]
    check_diagonalisable(op.name, len(wires), "use qml.TrotterProduct")
    if any(map(is_differentiated, terms.values())):
        check_trainable_width(op.name, wires)
        like = next(filter(is_differentiated, terms.values()))
        generator = sum(
            weight * qml.math.convert_like(word.to_mat(wires).astype(complex), like)
            for word, weight in terms.items()
        )
        return trained_unitary(exponential(op.coeff, generator), wires, op.name)
    weights = as_array([as_array(weight) for weight in terms.values()])
    largest = weights[np.abs(weights).argmax()] or 1.0  # Its phase may cancel that of the time.
    scaled = dict(zip(terms, _real(weights / largest, op), strict=True))
    matrix = qml.pauli.PauliSentence(scaled).to_mat(wires)
    energies, vectors = np.linalg.eigh(matrix if matrix.imag.any() else matrix.real)
    angle = qml.math.expand_dims(_real(time * complex(largest), op), -1)
    return [
        qml.QubitUnitary(vectors.conj().T, wires),
        *phase_gates(-angle * qml.math.convert_like(energies, angle), wires),
        qml.QubitUnitary(vectors, wires),
    ]


def _real(number: Any, op: Any) -> Any:
    """Return the real part of an exponential's angle, and refuse an imaginary one."""
    name = op.name

    def refuse_complex(value: Any) -> None:
        if np.any(abs(value.imag) > 1e-12 * abs(value)):
            raise DeviceError(f"{name} is not unitary: its exponent is not anti-Hermitian")

    return if_checked(qml.math.real(number), refuse_complex, number)
