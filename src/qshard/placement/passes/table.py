"""A row for each kind of pass that a plan can hold."""

from typing import Any

from qshard.arithmetic.gate_passes import DropPass, StreamPass, TilePass
from qshard.arithmetic.operator_passes import (
    ClearPass,
    DensityPass,
    ElectronPass,
    FramePass,
    PauliPass,
)
from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arithmetic.sector_gates import SectorDirectPass, SectorGatePass
from qshard.arithmetic.sector_molecular import (
    LocalSpinPass,
    OppositeSpinPass,
    PairPass,
    SameSpinPass,
)
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.placement.passes import (
    dropping,
    full_gates,
    full_operators,
    sector_gates,
    sector_operators,
)
from qshard.placement.passes.row import Row
from qshard.state.layout import Pass

TABLE: dict[type[Pass], Row[Any]] = {
    TilePass: full_gates.TILE,
    StreamPass: full_gates.STREAM,
    DropPass: dropping.DROP,
    ClearPass: full_operators.CLEAR,
    FramePass: full_operators.FRAME,
    PauliPass: full_operators.PAULI,
    ElectronPass: full_operators.ELECTRON,
    DensityPass: full_operators.DENSITY,
    SectorGatePass: sector_gates.GATES,
    SectorDirectPass: sector_gates.DIRECT,
    OppositeSpinPass: sector_operators.OPPOSITE_SPIN,
    SameSpinPass: sector_operators.SAME_SPIN,
    LocalSpinPass: sector_operators.LOCAL_SPIN,
    PairPass: sector_operators.PAIR,
    SectorPauliPass: sector_operators.PAULI,
    SectorDensityPass: sector_operators.DENSITY,
}


def row_of(each: Pass) -> Row[Any]:
    return TABLE[type(each)]
