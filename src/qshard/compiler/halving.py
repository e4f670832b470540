"""Plans for the state before a circuit's last singles, which has one parity more.

Double excitations keep the parity of the excitation level. If the singles that break it come last,
they can turn the integrals instead. Half storage then makes the parity a label
(journal/last-singles.md). An even tour stores the zeros, and sends none (journal/even-tour.md).
"""

from functools import cached_property

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.integrals import LastSingles, SpinIntegrals
from qshard.arithmetic.operations import Condition, LoweredCircuit
from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase, Plan
from qshard.arithmetic.sector_molecular import MolecularPass
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import Terms, is_real, terms_of
from qshard.bases.budget import is_within_budget
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.starts.loading import with_loaded_start
from qshard.compiler.operators.excitations import find_excitations
from qshard.compiler.operators.integrals import integrals_in, integrals_of
from qshard.compiler.parities import circuit_parities, flips_of
from qshard.compiler.removal import Rules, noise_unit
from qshard.compiler.sector.density import LOCAL_ORBITALS, step_density
from qshard.compiler.sector.gates import plan_gates, sign_passes
from qshard.compiler.sector.last_singles import split_last_singles, taken_from, turns_spins_alike
from qshard.compiler.sector.leaving import leaving_terms
from qshard.compiler.sector.mode_order import conjugated, exchanged_modes
from qshard.compiler.sector.molecular.even_tour import (
    TourIntegrals,
    is_all_rotated,
    plan_even_tour,
    tour_integrals,
)
from qshard.compiler.sector.molecular.planner import plan_molecular
from qshard.compiler.sector.molecular.turned import by_spin, mixed_orbitals, plan_turned
from qshard.compiler.sector.paulis import can_stay
from qshard.compiler.sector.planner import start_global_mask
from qshard.compiler.sector.subgroups import MOST_PARITIES, padded_size, subgroups, sums_of
from qshard.compiler.sector.symmetry_noise import without_symmetry_noise
from qshard.compiler.storage import (
    LEAST_GAIN_OF_A_PARITY,
    MOST_FLIPPED_QUBITS,
    measured_flips,
    sector_of,
    splits_of,
    with_group,
)
from qshard.errors import InputError, RefusedError
from qshard.model.problem import Problem
from qshard.numerics.gf2 import dot
from qshard.state.layout import Shape
from qshard.state.sector import Sector

NO_VARIANCE = (
    "half storage cannot give the variance of a Hamiltonian that changes a spin's electrons. "
    "Use --storage sector"
)
_NO_PARITY = "the gates before its last singles keep no further parity"


class CannotHalveError(InputError):
    """The problem does not allow half storage, or even storage."""

    def __init__(self, reason: str, storage: str = "half") -> None:
        super().__init__(f"this circuit cannot use {storage} storage: {reason}. Use --storage auto")
        self.reason = reason


class Halving:
    """A problem's circuit without its last singles, and the sectors before and after them."""

    def __init__(
        self, problem: Problem, circuit: LoweredCircuit, full: Shape, rules: Rules, gradient: bool
    ) -> None:
        """Prove the split."""
        if problem.hamiltonian is None:
            raise CannotHalveError("there is no Hamiltonian for its last singles to act on")
        if not (circuit.real and is_real(problem.hamiltonian)):
            raise CannotHalveError("its state or its Hamiltonian is complex")
        full = replace(full, real=True)  # Other observables meet only the whole circuit's state.
        counted = sector_of(problem, circuit, full.qubits)
        if not (counted and counted.has_two_spins and full.qubits == circuit.qubits):
            raise CannotHalveError("it does not keep each spin's electrons in 3 or more orbitals")
        if sum(counted.counts[0]) < 2:
            raise CannotHalveError("it has fewer than two electrons")
        self._full, self._operator = full, problem.hamiltonian
        self._unit = rules.unit_of(problem.hamiltonian, gradient)
        self._terms = terms_of(problem.hamiltonian, full)
        self._exchanged = exchanged_modes(self._terms, full)
        self._flips = {flip for operation in circuit.operations for flip in flips_of(operation)}
        self._body, self.singles = split_last_singles(circuit, counted, self._exchanged)
        if not self.singles:
            raise CannotHalveError("it does not end with fermionic single excitations")
        self._problem, self._circuit, self._counted = problem, circuit, counted
        self.leaving: Terms | None = None
        """The Hamiltonian's terms that change a spin's count enough to show in the variance."""
        self._integrals, self._cleanup = self._find_integrals(counted)
        if self.leaving and problem.observables:
            raise RefusedError(f"refused: {NO_VARIANCE}")

    @cached_property
    def body(self) -> LoweredCircuit:
        """The operations that the sweeps apply. It keeps the angles of the singles."""
        return with_loaded_start(self._body)

    @cached_property
    def sector(self) -> Sector:
        """The sector of half storage.

        It takes the body's parities while they pay, and until the singles break one of them.
        """
        sector, flips = self._counted, measured_flips(self._problem)
        for smaller in subgroups(sector, self._body, flips, MOST_PARITIES + 1):
            pays = padded_size(sector) >= LEAST_GAIN_OF_A_PARITY * padded_size(smaller)
            if not pays and self._leaves(sector):
                break
            sector = smaller
        if not self._leaves(sector):
            raise CannotHalveError(_NO_PARITY)
        return sector

    @cached_property
    def whole_sector(self) -> Sector:
        return with_group(self._counted, self._problem, self._circuit, "auto")

    @property
    def saving(self) -> float:
        """How many times less is stored than for the whole circuit's state."""
        return padded_size(self.whole_sector) / padded_size(self.sector)

    def shapes(self, whole: LoweredCircuit, ranks: int) -> list[Shape]:
        """List the splits that are worth planning. Each also holds the gates of the `whole`."""
        tiles = set(map(flipped_qubits, (*whole.operations, *self.body.operations)))
        if max(map(int.bit_count, tiles), default=0) > MOST_FLIPPED_QUBITS:
            raise CannotHalveError(f"one of its gates flips over {MOST_FLIPPED_QUBITS} qubits")
        shape = replace(self._full, sector=self.sector, is_half=True)
        return splits_of(shape, tiles, LOCAL_ORBITALS, ranks)

    @cached_property
    def parity(self) -> Condition:
        """The body's parity that most hops change. It needs the fewest bases."""
        sides = self._counted.row_axes, self._counted.column_axes

        def odd_hops(mask: int) -> int:
            return sum((side & mask).bit_count() * (side & ~mask).bit_count() for side in sides)

        mask = max(sorted(sums_of(circuit_parities(self._body))), key=odd_hops, default=0)
        if not odd_hops(mask):
            raise CannotHalveError(_NO_PARITY)
        return mask, dot(mask, self._body.initial)

    @cached_property
    def for_even_tour(self) -> TourIntegrals:
        """The Hamiltonian's integrals. Raises `CannotHalveError` if a part cannot be turned."""
        found = tour_integrals(self._integrals, self._counted)
        if found.exchange and not turns_spins_alike(self.singles, self._circuit.angles):
            raise CannotHalveError(
                "it has a penalty on the spin, and its last singles turn the two spins differently"
            )
        return found

    def judge_even_tour(self, shape: Shape) -> bool:
        """Tell whether an even tour is surely quicker on this split than the whole circuit's plan.

        It is if that would take the same kinds of pass, since it then computes no more and sends
        less. Raises `CannotHalveError` if that would not even take rotated bases.
        """
        _, _, terms = self.parity, self.for_even_tour, conjugated(self._terms, self._exchanged)
        usual = plan_molecular(terms, shape, 0, self._flips, unit=self._unit)
        if self.leaving or not any(stored.turns_psi for stored in usual.passes):
            raise CannotHalveError("its Hamiltonian does not suit rotated bases")
        return shape.global_bits > 0 and is_all_rotated(usual.passes)

    def with_phases(self, plan: Plan, circuit: LoweredCircuit, gradient: bool) -> Plan:
        """Add a step's phases to a plan that has everything else."""
        shape, integrals, cleanup = plan.shape, self._integrals, self._cleanup
        even = self.for_even_tour if shape.is_even else None
        gates, vectors = plan_gates(circuit, shape, start_global_mask(plan)), 1 + gradient
        home, orbitals = gates.last_global_mask, shape.qubits // 2
        signs = sign_passes(self._exchanged, shape, home)
        passes: tuple[MolecularPass | ClearPass | SectorPauliPass, ...]
        if even:
            passes, missed = plan_even_tour(even, self.parity, shape, home)
            integrals, cleanup = even.turned, cleanup + even.removed + missed
            if not is_within_budget(cleanup, self._unit):
                raise CannotHalveError("rotated bases cannot apply its Hamiltonian")
        else:
            mixed = mixed_orbitals(self.singles, orbitals)
            passes = plan_turned(integrals, mixed, shape, home, vectors)
        operator = Phase("operator", passes, vectors, constant=self._operator.constant)
        phases = {
            "forward": Phase("gates", gates.forward, basis_state=circuit.initial),
            "basis": Phase("gates", signs),
            "hamiltonian": replace(operator, leaving=self.leaving),
        }
        if gradient and shape.is_half:
            phases["singles"] = step_density(orbitals, shape, home, only_pairs=True)
        if gradient:
            adjoint = *signs, *gates.adjoint
            phases["backward"] = Phase("adjoint", adjoint, 2, basis_state=circuit.initial)
        return replace(
            plan,
            phases=phases,
            combinations=gates.combinations,
            start=gates.start,
            cleanup=cleanup,
            last_singles=LastSingles(np.array(self.singles), integrals),
        )

    def singles_phase(self, shape: Shape, entry_global_mask: int | None) -> Phase:
        """Return the passes that apply the singles as gates, to the body's state on this split."""
        if any(self._exchanged) or shape.sector != self._counted:
            raise CannotHalveError("its qubits are not in the order of the sector's modes")
        singles = taken_from(self._circuit, self._body)
        gates = plan_gates(singles, shape, entry_global_mask, is_pool=True, is_trained=False)
        return Phase("gates", gates.forward)

    def _find_integrals(self, counted: Sector) -> tuple[SpinIntegrals, float]:
        """Return the Hamiltonian's, and the weight of the rounding residue that they leave out."""
        unit = noise_unit(self._operator)
        terms = without_symmetry_noise(self._terms, self._full, self._flips, unit)
        terms = conjugated(terms, self._exchanged)
        full, spin_up, unit = self._full, counted.row_axes, self._unit
        over_axes = integrals_of(terms, full, spin_up, unit)
        if len(over_axes.rest):  # Coefficients that were rounded or cut off no longer cancel.
            self.leaving = leaving_terms(terms, counted) or None
            staying = terms[can_stay(terms.x, counted)]
            projected = find_excitations(staying, full, [spin_up], unit, projects=True)
            over_axes = integrals_in(projected, full, unit)
        if len(over_axes.rest):
            raise CannotHalveError("its Hamiltonian has terms of more than two electrons")
        return by_spin(over_axes, counted), over_axes.cleanup

    def _leaves(self, sector: Sector) -> bool:
        return any(map(sector.label_of, self._flips))
