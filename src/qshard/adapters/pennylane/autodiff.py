"""What autograd, JAX and PyTorch are doing with a tape's numbers."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import pennylane as qml
from autograd.tracer import isbox

from qshard.adapters.pennylane.gates import GATE_TYPES, Gates

_PLAIN = (float, int, np.float64, np.ndarray)
_CONSTANT_GATES = {kind for kind in GATE_TYPES if kind.num_params == 0}


def require_supported_jax(interface: Any) -> None:
    if interface in (qml.math.Interface.JAX, qml.math.Interface.JAX_JIT):
        import jax

        if jax.__version_info__ >= (0, 11):
            raise qml.exceptions.DeviceError(
                f"PennyLane {qml.__version__} cannot pass the arrays of JAX {jax.__version__} "
                'to a device. Install "jax<0.11", or use autograd or PyTorch'
            )


def is_differentiated(number: Any) -> bool:
    """Autograd marks arrays as trainable even when nothing is differentiating them."""
    if type(number) in _PLAIN:
        return False
    if isbox(number):
        return True
    interface = qml.math.get_interface(number)
    if interface == "torch":
        from torch.autograd.forward_ad import unpack_dual

        if unpack_dual(number).tangent is not None:
            raise qml.exceptions.DeviceError(
                "PennyLane cannot pass the tangents of PyTorch's forward mode to a device; "
                "use the backward mode"
            )
    return interface != "autograd" and bool(qml.math.requires_grad(number))


def numbers_of(op: Any) -> Sequence[Any]:
    """`op.data`, and what that leaves out: a power, and the coefficients of any generator in it."""
    if type(op) in GATE_TYPES or type(op) is Gates:
        return tuple(op.data)
    if isinstance(op, qml.ops.op_math.CompositeOp):
        return [number for operand in op.operands for number in numbers_of(operand)]
    if isinstance(op, qml.ops.ScalarSymbolicOp):
        return [op.data[0] if type(op) is qml.ops.Evolution else op.scalar, *numbers_of(op.base)]
    if isinstance(op, qml.ops.Controlled | qml.ops.Adjoint):
        return numbers_of(op.base)
    fields = (
        each if type(each) in (list, tuple) else [each] for each in op.hyperparameters.values()
    )
    inner = (each for field in fields for each in field if isinstance(each, qml.operation.Operator))
    return [*op.data, *(number for each in inner for number in numbers_of(each))]


def is_trained(op: Any) -> bool:
    """Whether an operation or observable holds a number that is being differentiated."""
    return any(map(is_differentiated, numbers_of(op)))


def has_trained_gates(tape: Any) -> bool:
    return tape is not None and any(map(is_trained, tape.operations))


def trained_numbers(tape: Any) -> list[Any]:
    operations = (op for op in getattr(tape, "operations", ()) if type(op) not in _CONSTANT_GATES)
    return [number for op in operations for number in numbers_of(op) if is_differentiated(number)]


def interface_of(numbers: Sequence[Any]) -> Any:
    if not all(map(is_known, numbers)):
        return qml.math.Interface.JAX_JIT
    return qml.math.Interface(qml.math.get_interface(*numbers))


def derivative_order(numbers: Iterable[Any]) -> int:
    """How many of JAX's derivatives are taken of the numbers: two within a Hessian.

    Each wraps the numbers in a tracer of its own. JAX has no public way to ask.
    """
    traces = set()
    for number in numbers:
        while (trace := getattr(number, "_trace", None)) is not None:
            if hasattr(number, "primal"):
                traces.add(id(trace))
                number = number.primal
            else:  # Batching or compiling, which differentiate nothing.
                number = getattr(number, "val", None)
    return len(traces)


def enclosing_derivatives() -> int:
    """How many of JAX's derivatives enclose the call, whichever numbers they are taken of."""
    from jax.extend.core import find_top_trace

    count, trace = 0, find_top_trace(())
    while trace is not None:
        count += type(trace).__name__ in ("JVPTrace", "LinearizeTrace")
        trace = getattr(trace, "parent_trace", None)
    return count


def is_free_variable(number: Any) -> bool:
    """Whether the derivative is taken by this very array, and not by what it was computed from."""
    if isbox(number):
        return not number._node.parents
    if hasattr(number, "tangent"):
        return getattr(number.tangent, "parent", True) is None
    return bool(getattr(number, "is_leaf", False))


def as_array(number: Any) -> Any:
    """The value as a plain NumPy array, outside any derivative."""
    while hasattr(number, "primal"):
        number = number.primal
    return np.asarray(qml.math.unwrap([number])[0])


def is_known(number: Any) -> bool:
    """False while JAX compiles or batches a function."""
    while hasattr(number, "primal"):
        number = number.primal
    return not qml.math.is_abstract(number)
