"""From a Pauli sum to the passes that apply it."""

from collections.abc import Sequence

from msgspec.structs import replace

from qshard.model.pauli import PauliSum
from qshard.planning.hamiltonian.passes import HamiltonianPlan, PauliPass
from qshard.planning.hamiltonian.pauli_tiles import grow_tile, lowest_outside, plan_paulis
from qshard.planning.hamiltonian.terms import is_real, terms_of
from qshard.planning.layout import Shape

__all__ = ["is_real", "plan_hamiltonian"]


def plan_hamiltonian(
    operator: PauliSum, shape: Shape, *, entry_global_mask: int = 0, charges: Sequence[int] = ()
) -> HamiltonianPlan:
    """`entry_global_mask` is global when the passes start. The constant is left out."""
    terms = terms_of(operator, shape)
    if entry_global_mask.bit_count() != shape.global_bits:
        entry_global_mask = (1 << shape.qubits) - (1 << shape.qubits - shape.global_bits)
    lowest = lowest_outside(entry_global_mask, shape)
    passes = plan_paulis(terms, shape, entry_global_mask, lowest)
    if not passes:
        tile = grow_tile(terms.x, shape, entry_global_mask, lowest)
        passes = [PauliPass(tile=tile, lowest=lowest, terms=terms)]
    return HamiltonianPlan((replace(passes[0], overwrites=True), *passes[1:]))
