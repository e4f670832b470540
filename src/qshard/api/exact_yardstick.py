"""Has the ranks find the exact energies that a training is judged by, once it has ended."""

import shutil
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.api.connection import Connection, log
from qshard.api.runs import follow
from qshard.api.wanted import Question, resolve
from qshard.chemistry import Molecule, SpinLattice
from qshard.chemistry.axial import axial_momentum, wanted_momentum, with_exact_axis
from qshard.chemistry.fci import determinant_count, target_energies
from qshard.chemistry.yardsticks import is_exact_quick, is_exact_usual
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

    def __init__(
        self, connection: Connection, options: Options, run: RunRef, exact: bool | None
    ) -> None:
        self._connection, self._exact = connection, exact
        self._options = replace(options, storage=None, layout=None)
        self._run = RunRef(run.name, run.identity)

    def energies(self, question: Question, is_last_resort: bool = False) -> list[float] | None:
        """Find the target's lowest energies. Return None if that is too costly, or fails."""
        system, count = question.system, question.states
        try:
            entry = self._connection.client.look_up(self._run)[1]
            steps = entry.steps.length if entry else 0
            size = (
                system.state_count if isinstance(system, SpinLattice) else determinant_count(system)
            )
            is_cheap = is_exact_usual(system) or (is_last_resort and size <= _LAST_RESORT_STATES)
            is_wanted = is_cheap or steps >= _ENOUGH_STEPS if self._exact is None else self._exact
            if not is_wanted:
                return None
            if isinstance(system, Molecule) and (
                is_exact_quick(system)
                or (
                    wanted_momentum(system) is not None
                    and not axial_momentum(with_exact_axis(system))
                )
            ):
                return [*map(float, target_energies(system, count))]
            return self._search(system, count, steps, shape_of(entry))
        except QshardError as error:
            log.warning("warning: the exact energy is left out: %s", error)
            return None

    def _search(
        self, system: Molecule | SpinLattice, count: int, steps: int, like: Shape | None
    ) -> list[float]:
        """Search with a plan `like` the training's, so that no bit depends on today's ranks."""
        from qshard.api.search_problem import Wanted  # They need Numba.
        from qshard.api.search_runs import start_search

        connection, client = self._connection, self._connection.client
        name = f"exact-{self._run.identity}-{steps}"  # Optimised orbitals change with each step.
        name = name if connection.cluster_file else str(Path(self._run.name, name))
        ref, entry = client.look_up(name)
        if entry:
            events = client.resume(ref, options=self._options)
        else:
            events = start_search(
                connection,
                self._options,
                ref,
                resolve(system, count, is_search=True),
                Wanted(count),
                save_state=ONLY_UNASKED,
                like=like,
            )
        try:
            status = follow(connection, events, _show_long_step)
        except RefusedError as refusal:
            if not refusal.is_for_memory or client.status(events.run).step:
                raise
            events = client.resume(events.run, options=self._options, replan=True)
            status = follow(connection, events, _show_long_step)
            log.warning("warning: for the exact energy, %s.", PLANNED_ANEW)
        if not (status.converged and status.energies):
            raise QshardError(f"its run {name} is {status.state}")
        if connection.cluster_file:
            with suppress(QshardError):  # Another command for the same training may have done so.
                client.delete(name)
        else:
            shutil.rmtree(name, ignore_errors=True)
        return status.energies


def _show_long_step(step: Committed) -> None:
    if step.seconds > _LONG_STEP_S:
        log.info(
            "Exact energy so far: %.8f, with a residual of %.1e", step.energy, step.gradient_norm
        )
