"""Faults inside the exchanges of a sector's H psi that run beside its arithmetic."""

from collections.abc import Sequence
from functools import partial

from faultlab.faults.scene import Fault, Scene
from faultlab.record import Concluded, only
from faultlab.rig.edits import edit_product
from faultlab.rig.lab import Lab
from faultlab.trials import scripts
from qshard.faults import FaultAction

_ACTIONS: tuple[FaultAction, ...] = ("kill", "damage", "hang")
_POINTS = {"borrowed-round": "stream.halfway", "tour": "remap.halfway"}


def _beside_a_pass(point: str, action: FaultAction, scene: Scene) -> None:
    rank = scene.rng.randrange(scene.job().min_ranks)
    scene.trip(point, action, rank=rank, phase="hamiltonian", overlapped=1)


IN_A_TOUR = tuple(
    Fault(f"{action}-in-{name}", partial(_beside_a_pass, point, action))
    for name, point in _POINTS.items()
    for action in _ACTIONS
    if (action, name) != ("hang", "tour")  # as in any remap that goes in pieces
)


def on_a_molecule(lab: Lab, faults: Sequence[Fault]) -> None:
    """Its plan has a closed tour, and borrows panels. The reference run overlaps neither."""
    lab.storage = "sector" if lab.storage == "full" else lab.storage
    edit_product(lab, "placement/passes/sector_operators.py", {"BITS = 9": "BITS = 0"})
    if lab.storage == "irrep":  # A quarter of the state would be borrowed in a single round.
        edit_product(lab, "placement/streaming.py", {"DOUBLES = 1 << 13": "DOUBLES = 1 << 11"})
    scripts.in_small_pieces(lab, faults, "dense-electrons")


def with_even_storage(lab: Lab, faults: Sequence[Fault]) -> None:
    """Its tour sends even halves, and measures the derivatives of the circuit's last singles."""
    lab.storage = "even"
    scripts.in_small_pieces(lab, faults, "last-singles")
    status = only(Concluded, lab.recorder.entries)[-1].found.status
    lab.observe(1, "the storage is even", status["manifest"]["state"]["shape"].get("even", False))
