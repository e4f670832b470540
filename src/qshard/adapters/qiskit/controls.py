"""Whether a controlled gate's definition, which Qiskit simulates, agrees with its base.

The base takes far fewer gates. But `reverse_ops` changes only the definition, and a further
`control` or a new name hides that it did.
"""

from collections.abc import Iterator
from contextlib import suppress
from functools import reduce
from typing import Any

import numpy as np
from qiskit import circuit as qk
from qiskit.exceptions import QiskitError
from qiskit.quantum_info import Statevector, random_statevector

_MOST_TRIED_QUBITS, _MOST_TRIED_GATES = 12, 5000
_ROUNDING, _SYNTHESIS_ERROR = 1e-13, 1e-4
"""Between these, a difference may be Qiskit's own error, or come from reversing small angles."""


def is_base_under_controls(op: Any, may_simulate: bool) -> bool:
    """False is always safe. Small gates are tried on a state, and the others are built again."""
    if type(op) is not qk.ControlledGate:
        return True
    closed = op.copy()
    closed.ctrl_state = None
    if (definition := closed.definition) is None:
        return True
    base, controls = closed.base_gate, op.num_ctrl_qubits
    # Qiskit takes longer to synthesise a matrix than to simulate the result.
    is_short = len(definition) <= _MOST_TRIED_GATES or isinstance(base, qk.library.UnitaryGate)
    with suppress(TypeError, QiskitError):  # A base may keep parameters that were bound since.
        if may_simulate and is_short and op.num_qubits <= _MOST_TRIED_QUBITS:
            state = random_statevector(1 << base.num_qubits, 0)
            ones = Statevector.from_label("1" * controls)
            defined = state.tensor(ones).evolve(definition)
            apart = np.linalg.norm(defined.data - state.evolve(base).tensor(ones).data)
            if not _ROUNDING < apart < _SYNTHESIS_ERROR:
                return bool(apart <= _ROUNDING)
    if base.params and not isinstance(base, qk.library.UnitaryGate):
        base = base.base_class(*base.params)  # The old one may have cached old angles.
    with suppress(TypeError, QiskitError):
        return any(
            reduce(
                lambda gate, count: gate.control(count, annotated=False), counts, base
            ).definition
            == definition
            for counts in _likely_steps(definition, controls)
        )
    return False


def _likely_steps(definition: Any, controls: int) -> Iterator[tuple[int, ...]]:
    """How many controls were added at a time. The last ones have a register of their own."""
    last = next((each.size for each in definition.qregs if each.name == "control"), controls)
    if last >= controls:
        yield (controls,)
    else:
        yield controls - last, last
        if controls - last == 2:  # Each further step multiplies the gates.
            yield 1, 1, last
