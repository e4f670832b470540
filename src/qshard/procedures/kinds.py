"""The table of the kinds of durable job. Runs and requests hold only a kind's name."""

from qshard.errors import InputError
from qshard.procedures.adapt import Adapt
from qshard.procedures.client_steps import ClientSteps
from qshard.procedures.evolution import TimeEvolution
from qshard.procedures.exact import ExactSearch
from qshard.procedures.procedure import Procedure
from qshard.procedures.response import Response
from qshard.procedures.simulation import StagedSimulation
from qshard.procedures.training import Training
from qshard.storage.manifest import RunEntry

KINDS: dict[str, type[Procedure]] = {
    "train": Training,
    "adapt": Adapt,
    "simulate": StagedSimulation,
    "exact": ExactSearch,
    "client": ClientSteps,
    "evolve": TimeEvolution,
    "spectrum": Response,
}


def procedure_of(kind: str) -> type[Procedure]:
    if kind not in KINDS:
        raise InputError(f"this release has no job of the kind {kind!r}. Upgrade qshard")
    return KINDS[kind]


def procedure_at(entry: RunEntry, steps: int | None = None) -> Procedure:
    """Make a run's procedure, with `steps` as its goal, or else with the stored one."""
    return procedure_of(entry.spec.kind)(entry, steps or entry.activity.total_steps)
