"""What `solve` found, and how far it is from the true ground state."""

from msgspec import Struct
from msgspec.structs import replace

from qshard.api.analysis import Analysis, analyze
from qshard.api.connection import Resources, log
from qshard.api.inputs import load_operator
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import RunState
from qshard.arrays import Floats, Numbers
from qshard.chemistry import Molecule, OrbitalBasis, SpinLattice
from qshard.chemistry.states.evidence import Expectation, lower_state
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import RunStatus
from qshard.errors import RefusedError
from qshard.optimizers.scale import tolerance_scale
from qshard.units import CHEMICAL_ACCURACY

TOLERATED_SPIN_EXCESS = 0.01


class Solution(Struct, frozen=True, eq=False):
    """The trained energy, others to compare it with, the run and its state.

    `status.converged` says only that the optimizer has finished. `converged` also needs evidence
    that the state is the wanted one, within chemical accuracy.
    """

    energy: float
    """Of the trained state, without penalties."""
    reference_energy: float | None
    exact_energy: float | None
    status: RunStatus
    analysis: Analysis
    ccsd_t_energy: float | None = None
    """Where full CI was not computed, and one determinant dominates the state."""
    error: float | None = None
    """The energy above full CI, or else above CCSD(T). None if neither is known."""
    variance: float | None = None
    """Of the energy: zero in an eigenstate. None if the ranks cannot hold two vectors."""
    spin_contamination: float | None = None
    """S^2 above the least that its Sz allows. None if the two spins have different orbitals."""
    state: str | None = None
    """The one that was trained for and is compared with, such as "singlet of symmetry A1"."""
    converged: bool = False
    doubt: str | None = None
    """What speaks against a molecule's state being that one."""
    dipole_au: Floats | None = None
    """x, y and z of the whole molecule's dipole, for a geometry or a PySCF object."""
    energies: Floats | None = None
    """With `states`: of each, lowest first. `converged` and `doubt` then cover them all."""
    exact_energies: Floats | None = None
    variances: Floats | None = None
    spins_squared: Floats | None = None
    transition_dipoles_au: Floats | None = None
    oscillator_strengths: Floats | None = None
    """From the lowest state to each other one. The dipoles are lengths."""
    run: str = ""
    """The run's directory, or its name on a standing cluster."""

    def __getitem__(self, state: int) -> RunState:
        """Name one of the states, for `transition` and `overlap`."""
        return RunState(self.run, range(1 if self.energies is None else len(self.energies))[state])

    nuclear_gradient: Floats | None = None
    """x, y and z for each atom, in hartree a bohr, once optimised orbitals have converged."""

    @property
    def orbital_basis(self) -> OrbitalBasis | None:
        """The orbitals that the state and its density matrices refer to."""
        return self.analysis.orbital_basis

    @property
    def mo_coeff(self) -> Numbers | None:
        """The coefficients of the frozen orbitals and then of the active ones, as in PySCF."""
        return self.orbital_basis.mo_coeff if self.orbital_basis else None


def analysis_of(run: RunRef, resources: Resources, state: int = 0) -> Analysis:
    """Analyse a run's state. The variance needs two vectors, which SPSA may have no room for."""
    try:
        return analyze(run=run, state=state, variance=True, **resources)
    except RefusedError as error:
        log.warning("warning: the variance is left out: %s", error)
        return analyze(run=run, state=state, **resources)


def solution_from(
    notes: ChemistryNotes, status: RunStatus, analysis: Analysis, asked: Molecule | SpinLattice
) -> Solution:
    """For the target of `asked`. Warns if the state has another total spin, or a part with one."""
    energy, sector, contamination = analysis.energy, analysis.sector, None
    assert energy is not None
    if sector and sector.spin_squared is not None:
        spin = abs(sector.electrons[0] - sector.electrons[1]) / 2
        contamination = sector.spin_squared - spin * (spin + 1)
        is_any_spin_wanted = notes.on_sites and notes.state is None
        if contamination > TOLERATED_SPIN_EXCESS and not (sector.has_left or is_any_spin_wanted):
            log.warning(
                "warning: spin contamination: S^2 is %.4g, and a pure state of spin %g has %g. "
                "Use a larger --spin-penalty, or --multiplicity for a state of higher spin.",
                *(sector.spin_squared, spin, spin * (spin + 1)),
            )
    if isinstance(asked, SpinLattice) or asked.on_sites:
        unit = tolerance_scale(load_operator(asked, notes.spin_order))
    else:
        unit = asked.energy_unit
    tolerance = CHEMICAL_ACCURACY * unit
    if notes.ccsd_t_energy is not None and notes.ccsd_t_energy > energy + tolerance:
        notes = replace(notes, ccsd_t_energy=None)  # The trained energy is an upper bound.
    known = notes.yardstick
    error = energy - known[1] if known else None
    doubt = asked.unmet_wish if isinstance(asked, Molecule) else None
    doubt = doubt or _doubt(notes, analysis, error, contamination or 0.0, unit)
    if not doubt and notes.state and notes.exact_energy is None and isinstance(asked, Molecule):
        doubt = lower_state(asked, asked, energy, tolerance)
        doubt = doubt and f"{doubt}; --irrep chooses a symmetry, and --exact decides"
    if doubt and status.converged:
        name = notes.state.name if notes.state else "state"
        log.warning("warning: the run has not converged to the lowest %s: %s.", name, doubt)
    return Solution(
        energy,
        notes.reference_energy,
        notes.exact_energy,
        status,
        analysis,
        ccsd_t_energy=notes.ccsd_t_energy,
        error=error,
        variance=analysis.variance,
        spin_contamination=contamination,
        state=notes.state.name if notes.state else None,
        converged=status.converged and not doubt,
        doubt=doubt,
        dipole_au=analysis.dipole_au,
    )


def _doubt(
    notes: ChemistryNotes,
    analysis: Analysis,
    error: float | None,
    contamination: float,
    unit: float,
) -> str | None:
    tolerance = CHEMICAL_ACCURACY * unit
    if analysis.sector and analysis.sector.has_left:
        return "it has other numbers of electrons"
    energy, state, is_exact = analysis.energy, notes.state, notes.exact_energy is not None
    assert energy is not None
    other = "exact one" if is_exact else "estimate of CCSD(T)"
    if state and state.expectation.gaps is None and not is_exact:
        error, other = energy - state.expectation.ceiling, "exact one of its symmetry"
    gap = f"{abs(error or 0):.3g}" if notes.on_sites else f"{1000 * abs(error or 0):.3g} mHa"
    if error is not None and error > tolerance:
        return f"its energy is {gap} above the {other}"
    if state is None or notes.electrons is None:
        if error is not None and is_exact and error < -tolerance:
            return f"its energy is {gap} below the exact one"
        return None if error is not None else "there is no energy to compare it with"
    if state.unmet:
        return state.unmet
    expected = (
        state.expectation if notes.exact_energy is None else Expectation(notes.exact_energy, None)
    )
    weight = contamination / (abs(notes.electrons[0] - notes.electrons[1]) + 2)
    if doubt := expected.doubt(energy, analysis.variance, weight, tolerance, unit):
        return doubt
    variance = analysis.variance or 0.0
    if error is None and variance > tolerance * unit:  # See journal/valid-yardsticks.md.
        return f"its variance, {variance:.2g}, is too large to show its accuracy; --exact decides"
    return None
