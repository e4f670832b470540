"""Computes the classical energy that `solve` compares with, while the run trains."""

import math
import threading
from concurrent.futures import Future
from contextlib import suppress

from msgspec.structs import replace

from qshard.api.connection import log
from qshard.api.exact_yardstick import ExactYardstick
from qshard.api.notes import ChemistryNotes
from qshard.api.wanted import Question
from qshard.chemistry import Molecule, SpinLattice
from qshard.chemistry.yardsticks import is_exact_quick, is_exact_usual, yardstick
from qshard.cluster.client import Client
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.calls import RunRef
from qshard.errors import QshardError
from qshard.units import CHEMICAL_ACCURACY

_HOPELESS_VARIANCE = 5 * CHEMICAL_ACCURACY
"""Hartree squared. The error is usually the variance over 1 to 4 hartree."""


class PendingYardstick:
    """A thread computes it, unless the `notes` have it, and has the run's history record it.

    An exact energy that is not quick here is left to `on_ranks`, after the training.
    """

    def __init__(
        self,
        client: Client,
        run: RunRef,
        notes: ChemistryNotes,
        question: Question,
        exact: bool | None,
        on_ranks: ExactYardstick | None = None,
    ) -> None:
        self._client, self._run, self._notes = client, run, notes
        self._found: Future[ChemistryNotes] | None = None
        self._question, self._complaints, system = question, list[str](), question.system
        if notes.state and isinstance(system, Molecule):  # CCSD(T) starts where the circuit does.
            system = replace(system, occupied=notes.state.occupied)
        self._is_wanted, self._recording = True, threading.Lock()
        self._on_ranks = (
            None if is_exact_quick(system) or notes.exact_energy is not None else on_ranks
        )
        if self._on_ranks:  # CCSD(T) serves if the training turns out too short for them.
            is_sure = is_exact_usual(system) if exact is None else exact
            is_due, exact = not (is_sure or notes.yardstick), False
        else:
            is_due = notes.exact_energy is None and bool(exact or not notes.yardstick)
        if is_due:
            self._found = Future()
            threading.Thread(
                target=self._compute, args=(self._found, system, exact), daemon=True
            ).start()

    def result(self, end: RunSnapshot, variance: float | None = None) -> ChemistryNotes:
        """Wait for the yardstick, and send it again, since an ending job may have missed it.

        The trained state's `variance` tells whether it is worth a costly full CI.
        """
        notes = self._found.result() if self._found else self._notes
        is_last_resort = not notes.yardstick and (variance or 0.0) < _HOPELESS_VARIANCE
        if self._on_ranks and (
            found := self._on_ranks.energies(end, self._question, is_last_resort)
        ):
            notes = replace(notes, exact_energy=found[0], ccsd_t_energy=None)
        else:
            for complaint in self._complaints:
                log.warning("%s", complaint)
        if notes is not self._notes:
            self._record(notes)
        return notes

    def close(self) -> None:
        """From now on the thread leaves the client alone."""
        with self._recording:
            self._is_wanted = False

    def _compute(
        self, found: Future[ChemistryNotes], system: Molecule | SpinLattice, exact: bool | None
    ) -> None:
        try:
            state = self._notes.state
            ceiling = state.expectation.ceiling if state else math.inf
            energies = yardstick(system, exact, ceiling, self._complaints.append)
            notes = replace(self._notes, **energies._asdict())
            self._record(notes)
        except Exception as error:
            found.set_exception(error)
        else:
            found.set_result(notes)

    def _record(self, notes: ChemistryNotes) -> None:
        """If that fails, the next `solve` computes it again."""
        with self._recording, suppress(QshardError):
            if self._is_wanted and notes.remark:
                self._client.remark(self._run, notes.remark)
