"""Binds the passes of a sector's plan to the sweeps that run them."""

from collections.abc import Callable, Sequence
from itertools import groupby
from typing import Any

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arithmetic.sector_gates import SectorDirectPass, SectorGatePass
from qshard.arithmetic.sector_molecular import (
    LocalSpinPass,
    OppositeSpinPass,
    PairPass,
    SameSpinPass,
)
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.state.layout import Pass
from qshard.sweeps.chain import Chain
from qshard.sweeps.hamiltonian.sweep import ClearSweep
from qshard.sweeps.sector.binding import Binding
from qshard.sweeps.sector.density import SectorDensitySweep
from qshard.sweeps.sector.gates.direct import bind_direct
from qshard.sweeps.sector.gates.sweep import SectorGateSweep
from qshard.sweeps.sector.molecular.opposite_spins import OppositeSpinSweep
from qshard.sweeps.sector.molecular.pairs import bind_pairs
from qshard.sweeps.sector.molecular.same_spin import bind_same_spin
from qshard.sweeps.sector.paulis import SectorPauliSweep
from qshard.sweeps.workspace import Sweep

_SWEEPS: dict[type, Callable[[Any, Binding], Sweep]] = {
    ClearPass: lambda *_: ClearSweep(),
    SectorGatePass: SectorGateSweep,
    SectorDirectPass: bind_direct,
    OppositeSpinPass: OppositeSpinSweep,
    SameSpinPass: bind_same_spin,
    LocalSpinPass: bind_same_spin,
    PairPass: bind_pairs,
    SectorPauliPass: SectorPauliSweep.of,
    SectorDensityPass: SectorDensitySweep,
}


def bind_sector(passes: Sequence[Pass], binding: Binding) -> Sweep:
    """Consecutive passes of one kind make one sweep."""
    sweeps, layout = [], binding.layout
    for kind, group in groupby(passes, type):
        alike = list(group)
        sweeps.append(_SWEEPS[kind](alike, binding._replace(layout=layout)))
        for each in alike:
            layout = each.layout_after(layout)
    return Chain(sweeps)
