"""Constant terms, such as `qml.I()`, which PennyLane adds to every entry of a sum's matrix."""

from typing import Any

import pennylane as qml

from qshard.adapters.pennylane.recording import unrecorded


def with_constants_on_wires(op: Any) -> Any:
    """The same operator, in a form whose matrix PennyLane gets right."""
    leaves, structure = qml.pytrees.flatten(op, is_leaf=_has_a_constant)
    if not any(map(_has_a_constant, leaves)):
        return op
    with unrecorded():
        leaves = [_widened(each) if _has_a_constant(each) else each for each in leaves]
        return qml.pytrees.unflatten(leaves, structure)


def _has_a_constant(op: Any) -> bool:
    return isinstance(op, qml.ops.Sum) and bool(op.wires) and not all(o.wires for o in op.operands)


def _widened(whole: Any) -> Any:
    """The identities come last, so that the order of the sum's wires stays."""
    one = qml.Identity(whole.wires[:1])
    terms = [with_constants_on_wires(each) for each in whole.operands if each.wires]
    constants = [qml.ops.Prod(each, one) for each in whole.operands if not each.wires]
    return qml.ops.Sum(*terms, *constants)
