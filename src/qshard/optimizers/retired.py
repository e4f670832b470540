"""Release 0.2.0 stored a run as converged whenever the search after a new Hessian failed."""

from qshard.optimizers.line_search import Search
from qshard.optimizers.state import OptimizerState

_SEARCH, _ITERATES = slice(2, 13), 15
"""Among the scalars of a reduced Hessian's state."""
_VISIBLE_FALL, _LEAST_ENERGY = 1e-9, 1e-3


def ended_without_evidence(state: OptimizerState) -> bool:
    """Whether the last trial of such a search still promised a fall far above rounding."""
    if state.energy_factor is not None or state.hessian is None:
        return False
    search = Search.from_scalars(state.scalars[_SEARCH])
    visible = _VISIBLE_FALL * max(abs(search.origin.energy), _LEAST_ENERGY)
    return search.exhausted and not state.scalars[_ITERATES] and search.promised_fall > visible
