"""Faults inside a sector's direct exchanges."""

from collections.abc import Sequence
from functools import partial

from faultlab.faults.scene import Fault, Scene
from faultlab.rig.lab import Lab
from faultlab.trials import scripts
from qshard.faults import FaultAction

_ACTIONS: tuple[FaultAction, ...] = ("kill", "damage")


def _in_a_direct_exchange(action: FaultAction, scene: Scene, **conditions: int | str) -> None:
    """In whichever rank gets there first, since not all take part in each."""
    scene.trip("stream.halfway", action, 1, direct=1, **conditions)


IN_DIRECT_EXCHANGES = (
    *(
        Fault(f"{action}-in-{phase}-direct", partial(_in_a_direct_exchange, action, phase=phase))
        for action in _ACTIONS
        for phase in ("forward", "backward")
    ),
    Fault("hang-in-direct", partial(_in_a_direct_exchange, "hang")),
)


def on_a_sector(lab: Lab, faults: Sequence[Fault], transport: str) -> None:
    """Over TCP, some exchanges go in pieces beside passes. Those of the reference run do not."""
    if transport == "tcp":
        scripts.in_small_pieces(lab, faults, "excitations")
    else:
        scripts.on_one_machine(lab, faults, transport, "excitations")
