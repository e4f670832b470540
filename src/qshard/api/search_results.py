"""Measures on a search's saved states what its solver could not see."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from msgspec.structs import asdict, replace

from qshard.api.analysis import analyze
from qshard.api.connection import Connection
from qshard.api.notes import ChemistryNotes
from qshard.api.residuals import measured_root
from qshard.api.run_states import state_of
from qshard.api.wanted import Question
from qshard.chemistry import Molecule
from qshard.chemistry.axial import momentum_meter
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.options import Options
from qshard.compiler.search_space import unseen_weight
from qshard.errors import RefusedError
from qshard.procedures.exact import ExactSearch, SearchRecord, stored_states
from qshard.rank.eigen.progress import Eigenvalue


def measured_roots(connection: Connection, options: Options, run: RunSnapshot) -> list[Eigenvalue]:
    """List what a search has found, and any bound on its next state.

    The solver's residuals lack the terms that leave its span. Up to release 0.4.0, they were also
    those of H plus the penalty, or only bounds. Where that could show, saved states are measured.
    """
    problem, roots = connection.client.problem(run), ExactSearch(run.entry, 0).roots
    assert problem.search
    if problem.relaxation:  # Its Hamiltonians have no terms that leave the span.
        return roots
    if problem.search.measures_leaving and SearchRecord.of(run.entry).latest.is_finished:
        return roots
    leaving, unseen = unseen_weight(problem), problem.search.resolution

    def measured(index: int) -> Eigenvalue:
        old, source = roots[index], state_of(connection, options, run, index)
        new = measured_root(connection, options, source)
        energy = new.energy if abs(new.energy - old.energy) > unseen / 10 else old.energy
        return replace(old, energy=energy, residual=new.residual)

    is_rough = problem.search.penalty or problem.search.tolerances[0] > unseen
    is_old = not SearchRecord.of(run.entry).polishes
    if stored_states(run.entry) and (leaving or (is_old and is_rough)):
        with suppress(RefusedError):  # All symmetries that H joins may not fit.
            return [*map(measured, range(len(roots)))]
    return [replace(root, residual=root.residual + leaving) for root in roots]


def wanted_states(
    connection: Connection, options: Options, run: RunSnapshot, question: Question
) -> Iterator[int]:
    """Yield the numbers of a finished search's states that have the Lz which is asked for.

    Only a search for more states than the question's passes over those of another.
    """
    meter, count = question.unheld_momentum, len(ExactSearch(run.entry, 0).roots)
    if run.entry.spec.relaxes and isinstance(question.system, Molecule):  # No penalty has held it.
        meter = momentum_meter(question.system)
    if not meter:
        yield from range(count)
        return
    own = [meter.operator(ChemistryNotes.of(connection.client.problem(run)).spin_order)]
    resources: Any = asdict(options) | {"cluster": connection, "storage": None, "layout": None}
    for index in range(count):
        found = analyze(run=run, state=index, observables=own, largest=0, **resources)
        if meter.is_wanted(squared := found.observables[0]):
            yield index
        elif not (meter.is_another(squared) and count > question.states):
            return
