"""The rows of the passes that apply an operator to the full vector, or measure it."""

from typing import Any

from qshard.arithmetic.operator_passes import (
    ClearPass,
    DensityPass,
    ElectronPass,
    FramePass,
    PauliPass,
)
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.full_gates import paired_trip, sent_to_partner, tile_bits
from qshard.placement.passes.row import (
    Row,
    Site,
    never_sliced,
    one_trip,
    sends_nothing,
    usual_scratch,
)

HOP_EXCITATIONS = 4
"""A hop of an electron pass takes as long as so many doubles."""


def _frame_work(each: FramePass, site: Site) -> WorkCounts:
    yield "gate trips", (site.phase.vectors if each.moves_lam else 1) * site.holdings.doubles


def _pauli_work(each: PauliPass, site: Site) -> WorkCounts:
    yield "operator trips", site.holdings.doubles
    yield "pauli masks", len(set(each.terms.x.tolist())) * site.holdings.doubles


def _electron_work(each: ElectronPass, site: Site) -> WorkCounts:
    excitations = sum(len(part.doubles) + HOP_EXCITATIONS * len(part.hops) for part in each.parts)
    yield "operator trips", site.holdings.doubles
    yield "excitations", excitations * site.holdings.doubles


ROWS: list[Row[Any]] = [
    Row(
        kind=ClearPass,
        sweep="qshard.sweeps.clearing:ClearSweep",
        work=one_trip,
        sent=sends_nothing,
        scratch_doubles=usual_scratch,
        coupled_bits=never_sliced,
        kernels=(),
    ),
    Row(
        kind=FramePass,
        sweep="qshard.sweeps.hamiltonian.frames:FrameSweep",
        work=_frame_work,
        sent=sends_nothing,
        scratch_doubles=usual_scratch,
        coupled_bits=tile_bits,
        kernels=("qshard.kernels.gates.passes:run_passes",),
    ),
    Row(
        kind=PauliPass,
        sweep="qshard.sweeps.hamiltonian.paulis:PauliSweep",
        shares_sweep=True,
        work=_pauli_work,
        sent=sent_to_partner,
        scratch_doubles=usual_scratch,
        coupled_bits=tile_bits,
        kernels=("qshard.kernels.hamiltonian.paulis:apply_paulis",),
    ),
    Row(
        kind=ElectronPass,
        sweep="qshard.sweeps.hamiltonian.electrons:ElectronSweep",
        shares_sweep=True,
        work=_electron_work,
        sent=sends_nothing,
        scratch_doubles=usual_scratch,
        coupled_bits=tile_bits,
        kernels=("qshard.kernels.hamiltonian.electrons:apply_excitations",),
    ),
    Row(
        kind=DensityPass,
        sweep="qshard.sweeps.hamiltonian.density:DensitySweep",
        shares_sweep=True,
        work=paired_trip,
        sent=sent_to_partner,
        scratch_doubles=usual_scratch,
        coupled_bits=never_sliced,
        kernels=("qshard.kernels.hamiltonian.correlators:measure_correlators",),
    ),
]
