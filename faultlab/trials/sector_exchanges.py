"""Faults inside the exchanges that only a sector has: direct exchanges and spin swaps."""

from collections.abc import Sequence
from functools import partial

from faultlab.faults.processes import DAMAGE, IN_OVERLAPS
from faultlab.faults.scene import Fault, Scene
from faultlab.rig.lab import Lab
from faultlab.trials import scripts
from qshard.faults import FaultAction

_ACTIONS: tuple[FaultAction, ...] = ("kill", "damage")


def _halfway_through(kind: str, point: str, **marks: int) -> tuple[Fault, ...]:
    """In whichever rank gets there first, since not all take part in each direct exchange."""

    def strike(action: FaultAction, scene: Scene, **conditions: str) -> None:
        scene.trip(point, action, 1, **marks, **conditions)

    return (
        *(
            Fault(f"{action}-in-{phase}-{kind}", partial(strike, action, phase=phase))
            for action in _ACTIONS
            for phase in ("forward", "backward")
        ),
        Fault(f"hang-in-{kind}", partial(strike, "hang")),
    )


SCRIPTS = {
    "direct": ("excitations", _halfway_through("direct", "stream.halfway", direct=1)),
    "spin-swap": ("lucj", _halfway_through("spin-swap", "remap.halfway", spin_swap=1)),
}
"""Each with its workload."""
IN_THE_ADJOINT = tuple(fault for fault in (*DAMAGE, *IN_OVERLAPS) if "backward" in fault.name)


def on_a_sector(lab: Lab, faults: Sequence[Fault], transport: str, workload: str) -> None:
    """Over TCP, some exchanges go in pieces beside passes. Those of the reference run do not."""
    if transport == "tcp":
        scripts.in_small_pieces(lab, faults, workload)
    else:
        scripts.on_one_machine(lab, faults, transport, workload)
