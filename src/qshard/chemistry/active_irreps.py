"""Lets an active space change its irreps, where a symmetry that nobody asked for would hold them.

Symmetric orbitals relax only within their irreps, and so can end at a saddle. In a small space the
Hessian of a classical CASSCF shows that. Each trial keeps the symmetry, so rounding has no say.
"""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.natural_irreps import Rearrangement, Relaxer, natural_order
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.pyscf_import import has_pyscf, single_threaded_pyscf
from qshard.chemistry.relaxing import kept_irreps
from qshard.chemistry.stability import softest_direction
from qshard.chemistry.surroundings import AllOrbitals
from qshard.chemistry.yardsticks import is_exact_quick

_FLAT, _LEAST_GAIN = 1e-4, 1e-5
_SURELY_FALLING = 1e-3
"""A curvature that no loosely converged CASSCF explains."""
_MOST_EXCHANGES = 3


def stable_order(
    molecule: Molecule,
    found: AllOrbitals,
    shares: tuple[float, ...],
    relaxer_of: Callable[[AllOrbitals, int], Relaxer],
) -> Rearrangement:
    """Order all orbitals so that those of states with these `shares` do not relax to a saddle.

    They stay as they are if they have relaxed already. A minimum of broken symmetry is not sought:
    it has a mirror image, so its dipole and forces would be arbitrary.
    """
    given = [*range(len(found.irreps))]
    if not has_pyscf() or molecule.energy_unit != 1 or len(given) == molecule.orbitals:
        return Rearrangement(given)
    if not (irreps := np.array(kept_irreps(found, 1.0))).any():
        return Rearrangement(given)
    weights = np.trim_zeros(np.array(shares), "b")
    places = np.subtract(given, found.core)
    filled = np.array(
        [(places < 0) | np.isin(places, x) for x in reference_occupation(molecule)], int
    )
    filled = filled[::-1] if molecule.electrons[0] < molecule.electrons[1] else filled
    log.info("A classical calculation tests whether symmetry would hold the orbitals at a saddle.")
    with single_threaded_pyscf("optimised orbitals") as pyscf:
        field = _mean_field(pyscf, molecule, found)
        if is_exact_quick(molecule):
            return _relaxed_order(pyscf, field, molecule, weights, irreps, filled)
        labelled = found._replace(irreps=tuple(irreps.tolist()))

        def relaxer_in(order: list[int]) -> Relaxer:
            return relaxer_of(labelled.permuted(order), molecule.orbitals)

        return natural_order(pyscf, field, molecule, weights, irreps, filled, relaxer_in)


def _relaxed_order(
    pyscf: Any, field: Any, molecule: Molecule, weights: Floats, irreps: Ints, filled: Ints
) -> Rearrangement:
    """Exchange orbitals for as long as the symmetric CASSCF is at a saddle, and gains by that."""
    best, filling = [*range(len(irreps))], filled.sum(axis=0)
    wanted = None if molecule.target.irrep is None else np.bitwise_xor.reduce(irreps[filling == 1])

    def symmetric(order: list[int]) -> Any:
        cas = _casscf(pyscf, field, molecule, weights, irreps[order], wanted)
        return cas.set(extrasym=irreps[order], mo_coeff=np.eye(len(order))[:, order])

    before, orders, is_saddle = symmetric(best).casci(field.mo_coeff)[0], [best], False
    for _ in range(_MOST_EXCHANGES + 1):
        ends = [(symmetric(order).run(), order) for order in orders]
        cas, order = min(ends, key=lambda end: round(end[0].e_tot - before, 5))
        if cas.e_tot > before - _LEAST_GAIN:
            break
        before, best = cas.e_tot, order
        free = _casscf(pyscf, field, molecule, weights, irreps, None)
        curvature = _least_curvature(free.set(mo_coeff=cas.mo_coeff, ci=cas.ci))
        is_saddle = bool(cas.converged and curvature < -_SURELY_FALLING)
        if curvature > -_FLAT:
            break
        orders = [np.take(best, x).tolist() for x in _exchanges(cas, irreps[best], filling)]
        if not orders:
            break
    return Rearrangement(best, is_saddle=is_saddle)


def _exchanges(cas: Any, irreps: Ints, filling: Ints) -> Iterator[Ints]:
    """Replace the fullest active orbital, or the emptiest, by the nearest of each other irrep."""
    places, active = np.arange(len(irreps)), cas.ncore + np.arange(cas.ncas)
    electrons = cas.fcisolver.make_rdm1(cas.ci, cas.ncas, cas.nelecas).diagonal().round(4)
    for p, outside in (
        (active[electrons.argmax()], places[: cas.ncore]),
        (active[electrons.argmin()], places[: active[-1] : -1]),
    ):
        for irrep, q in dict(zip(irreps[outside], outside, strict=True)).items():
            if irrep != irreps[p] and filling[p] == filling[q]:  # The reference stays.
                yield np.select([places == p, places == q], [q, p], places)


def _least_curvature(cas: Any) -> float:
    """Find the lowest eigenvalue of the Hessian by the orbitals and the states together."""
    from pyscf.mcscf.newton_casscf import gen_g_hop

    *_, times, diagonal = gen_g_hop(cas, cas.mo_coeff, cas.ci, cas.ao2mo())
    angles, states = len(cas.pack_uniq_var(cas.mo_coeff)), np.array(cas.ci)
    states = states.reshape(cas.fcisolver.nroots, -1)

    def outwards(change: Floats) -> Floats:
        """Leave out rotations among the states, which keep their mean energy."""
        parts = change[angles:].reshape(states.shape)
        return np.append(change[:angles], parts - parts @ states.T @ states)

    return softest_direction(lambda x: outwards(times(outwards(x))), abs(diagonal))[0]


def _mean_field(pyscf: Any, molecule: Molecule, found: AllOrbitals) -> Any:
    """Give PySCF the Hamiltonian over all orbitals, which are its basis functions."""
    (fewer, more), size = sorted(molecule.electrons), len(found.irreps)
    system = pyscf.M(verbose=0)
    system.nelectron, system.spin = 2 * found.core + fewer + more, more - fewer
    system.incore_anyway = True
    field = pyscf.scf.hf.RHF(system)
    field.get_hcore, field.get_ovlp = lambda *_: found.one_body, lambda *_: np.eye(size)
    field._eri, field.mo_coeff = pyscf.ao2mo.restore(8, found.pair_integrals(), size), np.eye(size)
    return field


def _casscf(
    pyscf: Any, field: Any, molecule: Molecule, weights: Floats, irreps: Ints, wanted: int | None
) -> Any:
    """Set up the CASSCF of weighted states of the molecule's spin, and of a `wanted` irrep."""
    cas = pyscf.mcscf.CASSCF(field, molecule.orbitals, sorted(molecule.electrons, reverse=True))
    if wanted is not None:
        cas.fcisolver = pyscf.fci.direct_spin1_symm.FCI(field.mol.copy().set(groupname="D2h"))
        cas.fcisolver.set(orbsym=irreps[cas.ncore :][: cas.ncas], wfnsym=int(wanted))
    cas.fix_spin_(shift=1.0).set(chkfile=None, canonicalization=False, max_cycle_macro=20)
    return cas.state_average_(weights.tolist()) if len(weights) > 1 else cas
