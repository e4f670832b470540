"""Parameter shifts that get every variance right.

PennyLane's rule is d var(A) = d<A^2> - 2 <A> d<A>. But it leaves out the first term unless the name
of A is in its table of observables whose square is not constant, which lacks all sums.
"""

from collections.abc import Iterable
from typing import Any

import pennylane as qml
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError
from pennylane.gradients import parameter_shift as rule
from pennylane.measurements import VarianceMP
from pennylane.ops import CompositeOp, Prod, SymbolicOp

from qshard.adapters.pennylane.gates import is_differentiated
from qshard.adapters.pennylane.observables import FixedHamiltonian, Moment, constant_of

_INVOLUTIONS = ("PauliX", "PauliY", "PauliZ", "Hadamard", "Identity")
_QUTRIT_OBSERVABLES = ("GellMann", "THermitian")


@qml.transform  # type: ignore[untyped-decorator]
def wrap_variances(tape: Any) -> Any:
    """Each variance becomes that of a `Moment`, whose square is known and which is never split."""
    if not any(map(_needs_wrapping, tape.measurements)):
        return (tape,), null_postprocessing
    with qml.QueuingManager.stop_recording():
        wanted = [_wrapped(each) if _needs_wrapping(each) else each for each in tape.measurements]
    return (tape.copy(measurements=wanted),), null_postprocessing


def _needs_wrapping(measurement: Any) -> bool:
    if not isinstance(measurement, VarianceMP):
        return False
    return not isinstance(measurement.obs, Moment | qml.Hermitian | None)


def _wrapped(variance: Any) -> Any:
    if any(map(is_differentiated, variance.obs.data)):
        raise DeviceError(
            "parameter shifts cannot differentiate a variance by the observable's coefficients; "
            'use diff_method="finite-diff"'
        )
    return qml.var(Moment(variance.obs, constant_of(variance.obs), 1))


def _expand(tape: Any, *args: Any, **options: Any) -> Any:
    [wrapped], _ = wrap_variances(tape)
    if wrapped is not tape:
        numbers = wrapped.get_parameters(trainable_only=False)
        wrapped.trainable_params = qml.math.get_trainable_indices(numbers)
    return qml.gradients.param_shift.expand_transform(wrapped, *args, **options)


param_shift = qml.transform(qml.gradients.param_shift.tape_transform, expand_transform=_expand)


def _is_on_qutrits(observable: Any) -> bool:
    if isinstance(observable, CompositeOp):
        return any(map(_is_on_qutrits, observable.operands))
    if isinstance(observable, SymbolicOp):
        return _is_on_qutrits(observable.base)
    return observable.name in _QUTRIT_OBSERVABLES


def _keeps_its_rule(observable: Any) -> bool:
    """PennyLane knows the square, is right that it is constant, or cannot measure a product."""
    if _is_on_qutrits(observable):
        return True
    if observable.pauli_rep is not None and len(observable.pauli_rep) == 1:
        return True
    if isinstance(observable, Prod) and observable.has_overlapping_wires:
        return False
    factors = observable.operands if isinstance(observable, Prod) else [observable]
    return all(each.name in (*_INVOLUTIONS, *rule.NONINVOLUTORY_OBS) for each in factors)


def _with_varying_square(tape: Any, variances: Iterable[int]) -> list[int]:
    known = _known_to_vary(tape, variances)
    return [k for k in variances if k in known or not _keeps_its_rule(tape.measurements[k].obs)]


def _square(observable: Any) -> Any:
    if isinstance(observable, Moment):
        return observable.squared()
    if isinstance(observable, FixedHamiltonian):
        return Moment(observable, 0.0, 2)
    if _keeps_its_rule(observable):
        return _known_square(observable)
    return qml.prod(observable, observable)


# `qml.gradients.param_shift(qnode)` shifts before any device is asked, so the rule itself has to be
# mended. It is left as it was wherever it was right.
_known_to_vary, _known_square = rule._get_non_involuntory_indices, rule._square_observable
rule._get_non_involuntory_indices, rule._square_observable = _with_varying_square, _square
