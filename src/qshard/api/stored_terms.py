"""Gives a call the terms that its run has stored, where only rounding tells them from its own."""

import math

from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Connection
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import orbitals_of, with_orbitals
from qshard.api.runs import intact_problem
from qshard.api.sameness import same_orbitals
from qshard.cluster.protocol.calls import RunRef
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.optimizers.scale import tolerance_scale
from qshard.procedures import client_steps
from qshard.storage.manifest import RunEntry

_ACCURACY = 1e-10
_ROUNDED_ORBITALS = 1e-12


def in_stored_terms(
    connection: Connection, run: RunRef, entry: RunEntry | None, problem: Problem, gain: float = 1.0
) -> Problem:
    """Take the Hamiltonian and orbitals of an existing run, if no result can change by 1e-10.

    Threads and processors round a molecule's integrals otherwise each time. A run of `open_run`
    has no `resume`, so there this holds for any operator. A result changes by up to `gain` times
    the change of H. Whatever else differs is left for the submission to refuse.
    """
    if not entry or codec.content_hash(codec.encode(problem)) == entry.spec.problem:
        return problem
    if not (stored := intact_problem(connection, run)):
        return problem
    may_round = entry.spec.kind == client_steps.KIND or ChemistryNotes.of(problem).electrons
    if may_round and is_rounded_from(stored.hamiltonian, problem.hamiltonian, gain):
        problem = replace(problem, hamiltonian=stored.hamiltonian)
    before, now = map(orbitals_of, (stored, problem))
    if before and now and before.mo_coeff.shape == now.mo_coeff.shape:
        is_close = abs(before.mo_coeff - now.mo_coeff).max() <= _ROUNDED_ORBITALS
        if is_close and same_orbitals(stored, problem):
            noted = with_orbitals(problem, before).notes
            changed = (key for key, text in noted.items() if problem.notes.get(key) != text)
            notes = {key: stored.notes.get(key, noted[key]) for key in changed}
            problem = replace(problem, notes=problem.notes | notes)
    return problem


def is_rounded_from(stored: PauliSum | None, given: PauliSum | None, gain: float) -> bool:
    """Tell whether `gain` times the largest change in any mean is within the accuracy."""
    if stored is None or given is None:
        return False
    change = stored - given
    bound = math.fsum(abs(change.coefficients)) + abs(change.constant)
    return not bound or gain * bound <= _ACCURACY * tolerance_scale(given)
