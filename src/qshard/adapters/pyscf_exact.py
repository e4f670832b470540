"""The exact states that `FciSolver("exact")` hands to PySCF."""

from collections.abc import Callable
from functools import partial
from typing import Any, cast

import numpy as np

from qshard.api.analysis import analyze
from qshard.api.ci_matrix import ci_matrix
from qshard.api.connection import Resources, started
from qshard.api.measured_states import measured_state
from qshard.api.runs import follow, temporary_run
from qshard.api.search_problem import Wanted
from qshard.api.search_results import wanted_states
from qshard.api.search_runs import start_search
from qshard.api.wanted import Question
from qshard.arrays import Numbers
from qshard.chemistry import Molecule
from qshard.errors import QshardError


def has_complex_integrals(molecule: Molecule) -> bool:
    """Tell whether the imaginary parts of its density matrices count."""
    return bool(np.imag(molecule.one_body).any() or np.imag(molecule.two_body).any())


def exact_states(
    question: Question,
    tolerance: float | None,
    resources: Resources,
    as_matrix: Callable[[Numbers], Any] | str,
) -> tuple[list[float], list[Any]]:
    """Search in a temporary run, and return the states' energies and PySCF's `ci` for each.

    `as_matrix` finishes a state's CI matrix, or else says why there is no room for one.
    """
    with started(resources) as (connection, options), temporary_run(connection, "fcisolver") as run:
        wanted = Wanted(question.states, storage=options.storage or "auto", tolerance=tolerance)
        ref = connection.client.look_up(run)[0]
        events = start_search(connection, options, ref, question, wanted, save_state="final")
        status = follow(connection, events, None)
        if not (status.converged and status.energies):
            raise QshardError(f"the search for the exact states is {status.state}")
        end, vectors = connection.client.snapshot(events.run), list[Any]()
        question.require_enough([*wanted_states(connection, options, end, question)])
        is_complex = has_complex_integrals(cast(Molecule, question.system))
        for index in range(question.states):
            own: Any = {**resources, "run": end, "state": index, "storage": None, "layout": None}
            found = analyze(density_matrices=True, largest=0, **own)
            if isinstance(as_matrix, str):
                vectors.append(
                    measured_state(found, partial(analyze, **own), as_matrix, is_complex)
                )
            else:
                vectors.append(measured_state(found).beside(as_matrix(ci_matrix(**own))))
    return [*status.energies], vectors
