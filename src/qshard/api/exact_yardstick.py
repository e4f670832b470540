"""Has the ranks find the exact energies that a training is judged by, once it has ended."""

from pathlib import Path

from msgspec.structs import replace

from qshard.api.connection import Connection, log
from qshard.api.runs import discard, follow, remove, search_name
from qshard.api.wanted import Question, resolve
from qshard.chemistry import Molecule, SpinLattice
from qshard.chemistry.axial import with_any_momentum
from qshard.chemistry.fci import determinant_count, target_energies
from qshard.chemistry.states.momenta import count_with_intruders
from qshard.chemistry.yardsticks import is_exact_quick, is_exact_usual
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.client.session import PLANNED_ANEW
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Committed
from qshard.cluster.protocol.options import Options
from qshard.errors import QshardError, RefusedError
from qshard.procedures.exact import ONLY_UNASKED
from qshard.state.layout import Shape
from qshard.storage.manifest import shape_of

_LAST_RESORT_STATES = 20_000_000
"""Up to here the search is made after any training, if nothing else can judge it."""
_ENOUGH_STEPS = 100
"""A search takes as long as 15 to 30 steps for each symmetry that the target allows."""
_LONG_STEP_S = 5.0


class ExactYardstick:
    """The search that belongs to one training run. It is a run too, until it has ended.

    `exact` is the user's choice: True for always, False for never, and None for where it is cheap.
    """

    def __init__(self, connection: Connection, options: Options, exact: bool | None) -> None:
        self._connection, self._exact = connection, exact
        self._options = replace(options, storage=None, layout=None)
        self._awaited: str | None = None
        """The identity of the search whose result is still needed."""

    def energies(
        self, run: RunSnapshot, question: Question, is_last_resort: bool = False
    ) -> list[float] | None:
        """Find the target's lowest energies. Return None if that is too costly, or fails."""
        system = question.system
        try:
            steps = run.entry.steps.length
            size = (
                system.state_count if isinstance(system, SpinLattice) else determinant_count(system)
            )
            is_cheap = is_exact_usual(system) or (is_last_resort and size <= _LAST_RESORT_STATES)
            is_wanted = is_cheap or steps >= _ENOUGH_STEPS if self._exact is None else self._exact
            if not is_wanted:
                return None
            # Whoever has stopped the run wants its machines.
            has_ranks = self._connection.client.status(run).state == "done"
            suits_ranks = has_ranks and not question.unheld_momentum
            if not suits_ranks and isinstance(system, Molecule) and is_exact_quick(system):
                return [*map(float, target_energies(system, question.states))]
            return self._search(run, question) if has_ranks else None
        except QshardError as error:
            log.warning("warning: the exact energy is left out: %s", error)
            return None

    def _search(self, run: RunSnapshot, question: Question) -> list[float]:
        """Begin or join the search, and again if another command has ended and deleted it."""
        client = self._connection.client
        name = search_name(run, run.entry.steps.length)
        name = name if self._connection.cluster_file else str(Path(run.name, name))
        discard(self._connection, name)  # Only releases up to 0.4.0 left one, and it may be wrong.
        name += "-whole"
        while True:
            self._awaited = (ref := client.look_up(name)[0]).identity
            try:
                return self._finished(name, ref, question, shape_of(run.entry))
            except QshardError:
                if not self._awaited or client.look_up(name)[0].identity == self._awaited:
                    raise
            client.find(RunRef(run.name, run.identity))  # The training may be gone too.

    def _finished(
        self, name: str, ref: RunRef, question: Question, like: Shape | None
    ) -> list[float]:
        """Search with a plan `like` the training's, so that no bit depends on today's ranks."""
        from qshard.api.search_problem import Wanted  # They need Numba.
        from qshard.api.search_results import wanted_states
        from qshard.api.search_runs import start_search

        connection, client = self._connection, self._connection.client
        if ref.identity:
            events = client.resume(ref, options=self._options)
        else:
            events = start_search(
                connection,
                self._options,
                ref,
                searched := _with_intruders(question),
                Wanted(searched.states),
                save_state="final" if question.unheld_momentum else ONLY_UNASKED,
                like=like,
            )
        self._awaited = events.run.identity
        try:
            status = follow(connection, events, _show_long_step)
        except RefusedError as refusal:
            if not refusal.is_for_memory or client.status(events.run).step:
                raise
            events = client.resume(events.run, options=self._options, replan=True)
            status = follow(connection, events, _show_long_step)
            log.warning("warning: for the exact energy, %s.", PLANNED_ANEW)
        if not (status.converged and status.energies):
            self._awaited = None
            raise QshardError(f"its run {name} is {status.state}")
        wanted = [*wanted_states(connection, self._options, client.snapshot(events.run), question)]
        self._awaited = None
        remove(connection, name)
        question.require_enough(wanted)
        return [status.energies[index] for index in wanted[: question.states]]


def _with_intruders(question: Question) -> Question:
    """Ask also for the lower states of another Lz, if a search cannot keep those out."""
    system, count = question.system, question.states
    if isinstance(system, Molecule) and question.unheld_momentum:
        system, count = with_any_momentum(system), count_with_intruders(system, count)
    return resolve(system, count, is_search=True)


def _show_long_step(step: Committed) -> None:
    if step.seconds > _LONG_STEP_S:
        log.info(
            "Exact energy so far: %.8f, with a residual of %.1e", step.energy, step.gradient_norm
        )
