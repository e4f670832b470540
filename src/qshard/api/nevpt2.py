"""Strongly contracted NEVPT2 for a state that stays on the ranks."""

import math
from collections.abc import Sequence
from typing import Any, Unpack, cast

import numpy as np
from msgspec import Struct

from qshard.api.analysis import analyze
from qshard.api.casscf import without_vector
from qshard.api.connection import Resources, RunLike, log, run_ref, started
from qshard.api.notes import ChemistryNotes
from qshard.api.response import SpectrumOptions, respond
from qshard.api.response_problem import Asked, Requested
from qshard.api.run_states import RunState
from qshard.chemistry import SpinOrder
from qshard.chemistry.pyscf_nevpt2 import Nevpt2Integrals, Perturber
from qshard.compiler.response_routes import Perturbation
from qshard.errors import InputError

_PERTURBERS_AT_ONCE = 16
"""Their images are on disk together."""
_SAME_ENERGY = 1e-7


class Nevpt2(Struct, frozen=True, eq=False):
    """A state's energy with its second-order correction, in hartree."""

    energy: float
    correction: float
    classes: dict[str, float]
    """The correction's parts, by the core holes i, j and the virtual particles r, s."""


def nevpt2(
    state: RunLike | RunState, *, mean_field: Any = None, **resources: Unpack[Resources]
) -> Nevpt2:
    """Correct the energy of a state of a run with optimised orbitals. The core is correlated.

    Only density matrices come to this process. `mean_field` is as for `to_casscf`.
    """
    named = state if isinstance(state, RunState) else RunState(state)
    with started(resources) as (connection, _):
        resources["cluster"] = connection
        named = RunState(run := connection.client.snapshot(run_ref(named.run)), named.state)
        cas, _ = without_vector(connection, run, mean_field)
        order = ChemistryNotes.of(connection.client.result(run)[0]).spin_order
        found = analyze(run=run, state=named.state, density_matrices=3, largest=0, **resources)
        assert found.energy is not None and found.three_rdm is not None
        one, two = np.asarray(found.one_rdm), np.asarray(found.two_rdm)
        integrals = Nevpt2Integrals(cas, one)
        if abs(change := integrals.energy(one, two) - found.energy) > _SAME_ENERGY:
            raise InputError(
                f"the exact integrals change this state's energy by {change:.2g}, as density "
                "fitting does. For that, use PySCF's NEVPT2 on to_casscf"
            )
        classes, perturbers = integrals.contracted(one, two, found.three_rdm), integrals.perturbers
        for name, sign in ("i", 1), ("r", -1):
            own, energies = [each for each in perturbers if each.sign == sign], list[float]()
            for first in range(0, len(own), _PERTURBERS_AT_ONCE):
                log.info("NEVPT2: %d of %d perturbers of the class %s", first, len(own), name)
                energies += _energies(named, own[first:][:_PERTURBERS_AT_ONCE], order, resources)
            classes[name] = math.fsum(energies)
    correction = math.fsum(classes.values())
    return Nevpt2(found.energy + correction, correction, classes)


def _energies(
    state: RunState, perturbers: Sequence[Perturber], order: SpinOrder, resources: Resources
) -> list[float]:
    """One step of a recurrence gives an image's squared length and its mean energy."""
    asked = [
        Asked(f"{number} {spin}", Perturbation(*each.operator(spin, order)))
        for spin in (0, 1)
        for number, each in enumerate(perturbers)
    ]
    given = cast(SpectrumOptions, {"steps": 1, **resources})
    found = respond(state, [], lambda *_: Requested(asked), given)
    moments = np.zeros((len(perturbers), 2))
    for each in found.recurrences:
        moments[int(each.name.split()[0])] += each.weights.sum(), each.weights @ each.poles
    return [each.energy(*own) for each, own in zip(perturbers, moments.tolist(), strict=True)]
