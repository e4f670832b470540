"""Measures states for PySCF, which then needs no vector of theirs."""

from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np

from qshard.api.analysis import Analysis
from qshard.chemistry import from_ladder_terms, qubit_map

if TYPE_CHECKING:  # It imports PySCF.
    from qshard.chemistry.pyscf_densities import MeasuredState


def measured_state(
    analysis: Analysis, analyze: Callable[..., Analysis] | None = None, cause: str = ""
) -> "MeasuredState":
    """Take an analysis with density matrices. The spin density needs a way to `analyze` again."""
    from qshard.chemistry.pyscf_densities import MeasuredState

    sector, one, two = analysis.sector, analysis.one_rdm, analysis.two_rdm
    assert sector and sector.spin_squared is not None and one is not None and two is not None
    excess = np.zeros(one.shape)
    if analyze:
        qubits, pairs = qubit_map(len(one), sector.spin_order)[0], np.triu_indices(len(one))
        hops = (
            from_ladder_terms([(0.5, [(p, 1), (q, 0)]), (0.5, [(q, 1), (p, 0)])])
            for p, q in zip(qubits[pairs[0]].tolist(), qubits[pairs[1]].tolist(), strict=True)
        )
        excess[pairs] = excess[pairs[::-1]] = analyze(observables=hops, largest=0).observables
        excess = 2 * excess - one.real
    return MeasuredState(one.real, two.real, excess, sector.spin_squared, cause)
