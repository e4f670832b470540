"""What a circuit of excitations would send if its gates came in another order.

Another order is another circuit, so this is only ever advice.
"""

import numpy as np

from qshard.arithmetic.operations import Operation
from qshard.arithmetic.plan import Plan
from qshard.chemistry.ansatz.ordering import locality_order
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.gates.stages import exchanged_shards, plan_stages
from qshard.compiler.planner import Planner
from qshard.forecast.forecast import Forecast
from qshard.forecast.machine_counts import fitting_forecast

_FAR_LESS = 0.75
_MOST_REPEATS = 2
"""Gates that come back more often on the same qubits are layers, whose order is their point."""


def reordered_bytes(planner: Planner, plan: Plan, found: Forecast) -> int | None:
    """For a step with the gates in the order of `qshard ansatz`, if that is far less."""
    operations = planner.loaded.operations
    flips = list(filter(None, map(flipped_qubits, operations)))
    is_product = planner.circuit.conserved and len(flips) <= _MOST_REPEATS * len(set(flips))
    if not (is_product and found.bytes_sent):
        return None
    reordered = _by_locality(operations)
    before, after = (
        exchanged_shards(plan_stages(each, plan.shape, greedy=True))
        for each in (operations, reordered)
    )
    if after >= _FAR_LESS * before:
        return None
    other = planner.with_operations(reordered).plan(found.active_ranks)
    sent = fitting_forecast(other, found.active_ranks, found.hardware, None).bytes_sent
    return sent if sent < _FAR_LESS * found.bytes_sent else None


def _by_locality(operations: tuple[Operation, ...]) -> tuple[Operation, ...]:
    """The widest first: doubles, then singles, then phases."""
    flips = np.array(list(map(flipped_qubits, operations)), np.int64)
    widths = np.bitwise_count(flips)
    groups = (np.flatnonzero(widths == width) for width in np.unique(widths)[::-1])
    return tuple(operations[k] for each in groups for k in each[locality_order(flips[each])])
