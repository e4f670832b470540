"""Measures states for PySCF, which then needs no vector of theirs."""

from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np

from qshard.api.analysis import Analysis
from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry import from_ladder_terms, qubit_map

if TYPE_CHECKING:  # It imports PySCF.
    from qshard.chemistry.pyscf_densities import MeasuredState


def measured_state(
    analysis: Analysis,
    analyze: Callable[..., Analysis] | None = None,
    cause: str = "",
    is_complex: bool = False,
) -> "MeasuredState":
    """Take an analysis with density matrices. The spin density needs a way to `analyze` again.

    Unless the Hamiltonian `is_complex`, they keep only the real parts, as PySCF's routines need.
    """
    from qshard.chemistry.pyscf_densities import MeasuredState

    sector, one, two = analysis.sector, analysis.one_rdm, analysis.two_rdm
    assert sector and sector.spin_squared is not None and one is not None and two is not None
    one, two = (one, two) if is_complex else (one.real, two.real)
    excess: Numbers = np.zeros(one.shape)
    if analyze:
        qubits = qubit_map(len(one), sector.spin_order)[0]
        up = _hermitian_part(analyze, qubits, 1)
        excess = 2 * (up + 1j * _hermitian_part(analyze, qubits, 1j) if is_complex else up) - one
    return MeasuredState(one, two, excess, sector.spin_squared, cause)


def _hermitian_part(analyze: Callable[..., Analysis], qubits: Ints, part: complex) -> Floats:
    """Measure the real or the imaginary `part` of the matrix of <q† p> over these modes."""
    sign = (part * part).real
    pairs = np.triu_indices(len(qubits), int(sign < 0))
    hops = (
        from_ladder_terms([(part / 2, [(p, 1), (q, 0)]), (sign * part / 2, [(q, 1), (p, 0)])])
        for p, q in zip(qubits[pairs[0]].tolist(), qubits[pairs[1]].tolist(), strict=True)
    )
    found = np.zeros((len(qubits),) * 2)
    found[pairs] = analyze(observables=hops, largest=0).observables
    found[pairs[::-1]] = sign * found[pairs]
    return found
