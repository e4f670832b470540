"""The two forms in which `FciSolver` hands a state to PySCF."""

from dataclasses import dataclass
from functools import partial
from typing import Any

from pyscf import fci

from qshard.api.lowest_state import TrainedState
from qshard.chemistry.pyscf_densities import WithoutMatrix


class CiVector(fci.FCIvector):  # type: ignore[misc]
    """`mc.ci`: PySCF's CI matrix, which also has the attributes of its `TrainedState`.

    It cannot be changed in place. A copy can, and is a plain CI matrix.
    """

    state: TrainedState | None = None

    def __getattr__(self, name: str) -> Any:
        if self.state is None or name.startswith("_"):
            raise AttributeError(f"this CI matrix has no attribute {name!r}")
        return getattr(self.state, name)


@dataclass(frozen=True, eq=False)
class StateWithoutMatrix(TrainedState, WithoutMatrix):
    """`mc.ci` of a circuit, where it cannot be an array."""

    cause: str = ""


class _HiddenMethod(partial[Any]):
    """A method that can be called, but that PySCF's test for an optional one does not see."""

    def __bool__(self) -> bool:
        return False


class _MethodForArrays(partial[Any]):
    def __get__(self, solver: Any, owner: object = None) -> Any:
        if solver is None:
            return self.func
        return (_HiddenMethod if solver._has_state_without_matrix else partial)(self.func, solver)


def for_arrays_only(method: Any) -> Any:
    """Hide a solver's method from PySCF once the solver has returned a `StateWithoutMatrix`.

    PySCF would pass it only arrays. Without it, PySCF calls the `states_` form for any state.
    """
    return _MethodForArrays(method)


def state_of(ci: object) -> TrainedState | None:
    """Return the trained state behind either form, or None for a plain CI matrix."""
    if isinstance(ci, CiVector):
        return ci.state
    return ci if isinstance(ci, TrainedState) else None
