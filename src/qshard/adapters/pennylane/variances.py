"""Parameter shifts that get every variance right.

PennyLane's rule is d var(A) = d<A^2> - 2 <A> d<A>. But it leaves out the first term unless the name
of A is in its table of observables whose square is not constant, which lacks all sums.
"""

from typing import Any

import pennylane as qml
from pennylane.devices.preprocess import null_postprocessing
from pennylane.exceptions import DeviceError
from pennylane.gradients.parameter_shift import NONINVOLUTORY_OBS
from pennylane.measurements import VarianceMP

from qshard.adapters.pennylane.gates import is_differentiated
from qshard.adapters.pennylane.observables import Moment, constant_of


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

NONINVOLUTORY_OBS["Moment"] = Moment.squared
# `qml.gradients.param_shift(qnode)` shifts before any device is asked, so only the table can help.
NONINVOLUTORY_OBS["FixedHamiltonian"] = lambda fixed: Moment(fixed, 0.0, 2)
for _name in ("Sum", "LinearCombination", "SProd"):
    NONINVOLUTORY_OBS.setdefault(_name, lambda observable: qml.prod(observable, observable))
