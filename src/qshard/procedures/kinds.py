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
from qshard.rank.loss_terms import StoredVector
from qshard.storage.manifest import RunEntry, RunSpec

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


def vectors_read_by(spec: RunSpec) -> list[StoredVector]:
    """List the states of other runs that a run starts from, or has a fidelity with."""
    return [
        each.stored for each in procedure_of(spec.kind).targets_in(spec.settings) if each.stored
    ]


def may_be_read(entry: RunEntry) -> bool:
    """Tell whether other runs can load a run's states. A circuit's own they make themselves."""
    is_loaded = procedure_of(entry.spec.kind).loads_vectors or vectors_read_by(entry.spec)
    return bool(is_loaded and entry.states)
