"""A QNode as a circuit, an operator and parameters, for `qshard.train`.

Autograd traces the quantum function. Its nodes here carry expressions, so the gates' angles
come out as formulas in the QNode's arguments.
"""

from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import pennylane as qml
from autograd.tracer import isbox, new_box, trace_stack
from msgspec.structs import replace

from qshard.adapters.pennylane.autodiff import as_array, is_trained
from qshard.adapters.pennylane.decomposition import native_operations
from qshard.adapters.pennylane.formulas import FormulaNode, refusing_plain_values
from qshard.adapters.pennylane.gates import TapeTranslation
from qshard.adapters.pennylane.observables import sorted_if_numbers, to_pauli_sum
from qshard.adapters.pennylane.preprocessing import is_transformed
from qshard.adapters.pennylane.recording import unrecorded
from qshard.adapters.pennylane.wires import allocate_wires
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.expression import Angle, linear_form, parameter
from qshard.model.numbers import real_number
from qshard.model.pauli import PauliSum

_CHECKS = (1, 1e-2), (-1, 1e-2), (0, 1), (0, 10)
"""Each multiplies the parameters by a factor, and adds noise of a spread."""
_SHORTER_MOVES = (-1, 1 / 8, -1 / 8, 1 / 64, -1 / 64)
_REWRITINGS = (
    *(qml.compile, qml.transforms.merge_rotations, qml.transforms.single_qubit_fusion),
    *(qml.transforms.split_non_commuting, qml.transforms.split_to_single_terms),
)
"""They keep every value, and some cannot be traced or make several circuits."""


class Converted(NamedTuple):
    """The first three arguments of `qshard.train` and `qshard.evaluate`."""

    circuit: Circuit
    hamiltonian: PauliSum | None
    """None unless the QNode returns one `expval`."""
    params: Floats


def convert(qnode: Any, *args: Any, **kwargs: Any) -> Converted:
    """A QNode as the circuit, operator and parameters that `qshard.train` takes.

    The QNode at these arguments, of any device. `qshard.train(*convert(qnode, x), ...)`.

    Entries of positional floats and arrays of floats, also within lists and dictionaries, become
    the parameters, in order, and are named like `arg0[1,2]`. Keywords, whole numbers and tensors
    with `requires_grad=False` are fixed. Qubit k is the device's wire k, or else the k-th of the
    circuit's.
    """
    if not isinstance(qnode, qml.QNode):
        raise InputError(f"expected a QNode, not a {type(qnode).__name__}")
    trained: dict[str, Floats] = {}
    _replaced(args, lambda name, array: trained.setdefault(name, np.array(as_array(array), float)))
    names = [
        f"{name}[{','.join(map(str, index))}]" if index else name
        for name, values in trained.items()
        for index in np.ndindex(values.shape)
    ]

    start = _flat(trained)
    ends = np.cumsum([each.size for each in trained.values()], dtype=int)

    def translated(
        point: Floats, is_traced: bool = False, keeps_lists: bool = False
    ) -> tuple[Circuit, PauliSum | None]:
        with trace_stack.new_trace() as trace:

            def traced(values: Any, first: int) -> Any:
                return new_box(values, trace, FormulaNode.of_parameters(first, np.shape(values)))

            arrays = {}
            for (name, like), end in zip(trained.items(), ends.tolist(), strict=True):
                values = point[end - like.size : end].reshape(like.shape).copy()
                arrays[name] = traced(values, end - like.size) if is_traced else values[()]
            own = _replaced(
                args,
                lambda name, like: _nested_as(like, arrays[name]) if keeps_lists else arrays[name],
            )
            return _translated(qnode, own, kwargs, traced, len(point))

    try:
        with refusing_plain_values():
            circuit, hamiltonian = translated(start, is_traced=True)
    except InputError:
        raise
    except (TypeError, AttributeError, ValueError) as error:
        translated(start)  # If this fails too, the fault is the QNode's own.
        raise InputError(
            "an argument of the QNode is used as something other than an angle, such as a "
            "basis state or an operator's coefficient. Give it as a keyword, which fixes it. "
            "Or a transform such as merge_rotations cannot be traced: leave it out"
        ) from error
    circuit.parameters = names

    # A number that left the trace shows at other points.
    for point in _other_points(circuit, start):
        cause = None
        try:
            with np.errstate(all="ignore"):
                found, operator = translated(point)
            if _are_alike(circuit.bind(point), found) and _are_equal(hamiltonian, operator):
                continue
        except ValueError as error:
            cause = error
        raise InputError(
            "the QNode's gates or observable depend on its arguments in a way that cannot be "
            "traced, such as a branch on a value. Give them as keywords, which fixes them"
        ) from cause

    kinds: set[type] = set()
    _replaced(args, lambda _, like: kinds.add(type(like)))
    for point in (start, *_other_points(circuit, start)) if kinds & {list, tuple} else ():
        try:
            with np.errstate(all="ignore"):
                found, operator = translated(point, keeps_lists=True)
        except (TypeError, AttributeError, LookupError, ValueError, ArithmeticError):
            continue  # Its lists make sense only as arrays.
        if not (_are_alike(circuit.bind(point), found) and _are_equal(hamiltonian, operator)):
            raise InputError(
                "the QNode makes other gates of a list than of an array with its numbers, as + and "
                "* do. Join lists as in [*first, *second], or pass arrays for their arithmetic"
            )
    return Converted(circuit, hamiltonian, start)


def _nested_as(like: Any, values: Any) -> Any:
    if type(like) in (list, tuple):
        return type(like)(map(_nested_as, like, values))
    return values


def _other_points(circuit: Circuit, start: Floats) -> Iterator[Floats]:
    """Within the domains of the angles. A parameter that would leave one moves less, or back."""

    def is_inside(point: Floats) -> bool:
        try:
            circuit.bind(point)
        except ValueError:
            return False
        return True

    def moved(point: Floats, move: Floats, first: int, end: int) -> Floats:
        for factor in (1, *_SHORTER_MOVES) if end - first == 1 else (1,):
            trial = point.copy()
            trial[first:end] += factor * move[first:end]
            if is_inside(trial):
                return trial
        if end - first <= 1:
            return point
        middle = (first + end) // 2
        return moved(moved(point, move, first, middle), move, middle, end)

    rng = np.random.default_rng(0)
    for factor, spread in _CHECKS:
        move = (factor - 1) * start + spread * rng.normal(size=start.shape)
        yield moved(start, move, 0, len(start))


class _FormulaTranslation(TapeTranslation):
    """Traced numbers become their formulas, and the others constants."""

    def _angle(self, number: Any) -> Angle:
        if np.ndim(getattr(number, "_value", number)):
            raise InputError("the QNode has a batch of angles; convert it for one set")
        return number._node.angle() if isbox(number) else self._parameter(number)

    def _parameter(self, value: float, slot: int = -1) -> Angle:
        return real_number(value, "an angle")


def _translated(
    qnode: Any,
    args: Sequence[Any],
    kwargs: Mapping[str, Any],
    traced: Callable[[Any, int], Any],
    count: int,
) -> tuple[Circuit, PauliSum | None]:
    """`traced(value, k)` is a number that stands for parameter k. The QNode has `count`."""
    with unrecorded():
        tapes, postprocessing = _transformed(qnode, args, kwargs)
    if len(tapes) != 1:
        raise InputError(f"the QNode's transforms make {len(tapes)} circuits of it, not one")
    [tape], _ = allocate_wires(tapes[0], qnode.device.wires)
    wires = qnode.device.wires or sorted_if_numbers(tape.wires.labels)
    if not qnode.device.wires and all(isinstance(wire, int) and wire >= 0 for wire in wires):
        wires = range(max(wires, default=0) + 1)
    qubit_of: dict[Hashable, int] = {wire: k for k, wire in enumerate(wires)}
    if not set(tape.wires.labels) <= qubit_of.keys():
        raise InputError(f"the QNode uses the wires {tape.wires.tolist()}, which its device lacks")
    translation = _FormulaTranslation(qubit_of, ())
    with unrecorded():
        try:
            translation.extend(native_operations(tape.operations, used_wires=set()))
        except qml.exceptions.DeviceError as error:
            raise InputError(str(error)) from None
    wanted = tape.measurements
    if not all(isinstance(m, qml.measurements.ExpectationMP) and m.obs is not None for m in wanted):
        return translation.circuit, None
    means = tuple(traced(np.array(0.5), count + k) for k in range(len(wanted)))
    try:
        constant, weights = _as_sum_of_means(postprocessing, means, tape.shots, count)
    except (TypeError, ValueError) as error:
        if len(wanted) != 1:
            return translation.circuit, None
        raise InputError(
            "a transform of the QNode makes its result something other than a fixed multiple of "
            "the mean plus a constant; convert the QNode without that transform"
        ) from error
    if any(is_trained(each.obs) for each in wanted):
        raise InputError("the QNode's observable depends on a parameter; make it a keyword")
    terms = (to_pauli_sum(m.obs, qubit_of) * w for m, w in zip(wanted, weights, strict=True))
    return translation.circuit, sum(terms, PauliSum.from_terms([(constant, "")]))


def _transformed(qnode: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> tuple[Any, Any]:
    """Return the tapes and their postprocessing, after the transforms of QNode and device."""
    tapes, of_qnode = qml.workflow.construct_batch(qnode, level="user")(*args, **kwargs)
    if not _may_change_values(qnode.device):
        return tapes, of_qnode
    tapes, of_device = qnode.device.preprocess_transforms()(tapes)
    return tapes, lambda results: of_qnode(of_device(results))


def _may_change_values(device: Any) -> bool:
    """Tell whether a device has a transform other than those that only rewrite a circuit."""
    return is_transformed(device) and (
        device.transform not in _REWRITINGS
        or bool(device.targs or device.tkwargs.keys() & {"pipeline", "atol"})
        or _may_change_values(device.original_device)
    )


def _as_sum_of_means(
    postprocessing: Any, means: tuple[Any, ...], shots: Any, first: int
) -> tuple[float, list[float]]:
    """The constant and the weights with which the QNode's transforms combine the traced means."""
    result = means[0] if len(means) == 1 else means
    [value] = postprocessing([(result,) * shots.num_copies if shots.num_copies > 1 else result])
    value = value[0] if shots.num_copies > 1 else value
    constant, atoms = linear_form(value._node.angle() if isbox(value) else float(value))
    weights = [atoms.pop(parameter(first + k), 0.0) for k in range(len(means))]
    if atoms or not (isbox(value) or not means):
        raise InputError("the result is not linear in the means")
    return constant, weights


def _replaced(args: Sequence[Any], replacement: Callable[[str, Any], Any]) -> list[Any]:
    """The arguments, with a `replacement` for each trained array, which gets its name too."""

    def visit(name: str, argument: Any) -> Any:
        if isinstance(argument, dict):
            return {key: visit(f"{name}[{key!r}]", each) for key, each in argument.items()}
        if isinstance(argument, list | tuple) and _array_shape(argument) is None:
            rebuild = getattr(argument, "_make", type(argument))
            return rebuild(visit(f"{name}[{k}]", each) for k, each in enumerate(argument))
        return replacement(name, argument) if _is_trained(argument) else argument

    return [visit(f"arg{k}", each) for k, each in enumerate(args)]


def _array_shape(argument: Any) -> tuple[int, ...] | None:
    """None unless it is trained, or whole numbers, or a plain list of those with one shape."""
    if type(argument) not in (list, tuple):
        if qml.math.get_interface(argument) == "torch":
            return None
        is_entry = isinstance(argument, int) or (
            not isinstance(argument, tuple) and _is_trained(argument)
        )
        return np.shape(argument) if is_entry else None
    shape, *others = set(map(_array_shape, argument)) or {None}
    return None if others or shape is None else (len(argument), *shape)


def _is_trained(argument: Any) -> bool:
    if not getattr(argument, "requires_grad", True):
        return False
    is_numeric = isinstance(argument, float | list | tuple) or hasattr(argument, "dtype")
    return is_numeric and as_array(argument).dtype.kind == "f"


def _are_alike(first: Circuit, second: Circuit) -> bool:
    return len(first.gates) == len(second.gates) and all(
        replace(a, angles=(), matrix=None) == replace(b, angles=(), matrix=None)
        and np.allclose(np.array(a.angles, float), np.array(b.angles, float), 1e-9, 1e-9)
        and (a.matrix is None or b.matrix is None or np.allclose(a.matrix, b.matrix, 0, 1e-9))
        for a, b in zip(first.gates, second.gates, strict=True)
    )


def _are_equal(first: PauliSum | None, second: PauliSum | None) -> bool:
    if first is None or second is None:
        return first is second
    return not any((first - second).terms())


def _flat(arrays: Mapping[str, Floats]) -> Floats:
    return np.concatenate([np.zeros(0), *arrays.values()], axis=None)
