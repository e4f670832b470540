"""Lets an active space change its irreps, where a symmetry that nobody asked for would hold them.

Symmetric orbitals relax only within their irreps, and so can end at a saddle. The Hessian of a
classical CASSCF shows that. Each trial then keeps the symmetry, so that rounding has no say.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.pyscf_import import has_pyscf, single_threaded_pyscf
from qshard.chemistry.relaxing import kept_irreps
from qshard.chemistry.stability import softest_direction
from qshard.chemistry.surroundings import AllOrbitals
from qshard.chemistry.yardsticks import is_exact_quick

_FLAT, _LEAST_GAIN = 1e-4, 1e-5
_MOST_EXCHANGES = 3


def stable_order(molecule: Molecule, found: AllOrbitals, count: int) -> list[int]:
    """Order all orbitals so that those of `count` states relax to a minimum, and not to a saddle.

    They stay as they are if they have relaxed already, or if no symmetric minimum is found. One of
    broken symmetry has a mirror image, so its dipole and forces would be arbitrary.
    """
    given = [*range(len(found.irreps))]
    is_cheap = is_exact_quick(molecule) and has_pyscf()
    if not is_cheap or molecule.energy_unit != 1 or len(given) == molecule.orbitals:
        return given
    if not any(irreps := kept_irreps(found, 1.0)):
        return given
    log.info("A classical CASSCF tests whether symmetry would hold the orbitals at a saddle.")
    up, down = (np.isin(np.subtract(given, found.core), x) for x in reference_occupation(molecule))
    filling = 2 * np.less(given, found.core) + up + down
    with single_threaded_pyscf("optimised orbitals") as pyscf:
        start = _casscf(pyscf, molecule, found, count)

        def relaxed(order: list[int]) -> tuple[Any, list[int]]:
            cas = start.copy().set(extrasym=np.take(irreps, order))
            return cas.run(np.eye(len(order))[:, order]).set(extrasym=None), order

        before, orders = start.casci(start.mo_coeff)[0], [given]
        for _ in range(_MOST_EXCHANGES + 1):
            cas, order = min(map(relaxed, orders), key=lambda end: round(end[0].e_tot - before, 5))
            if cas.e_tot > before - _LEAST_GAIN:
                break
            if _least_curvature(cas) > -_FLAT:
                return order
            others = _exchanges(cas, np.take(irreps, order), filling)
            before, orders = cas.e_tot, [np.take(order, x).tolist() for x in others] or [order]
    return given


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


def _casscf(pyscf: Any, molecule: Molecule, found: AllOrbitals, count: int) -> Any:
    (fewer, more), size = sorted(molecule.electrons), len(found.irreps)
    system = pyscf.M(verbose=0)
    system.nelectron, system.spin = 2 * found.core + fewer + more, more - fewer
    system.incore_anyway = True
    field = pyscf.scf.hf.RHF(system)
    field.get_hcore, field.get_ovlp = lambda *_: found.one_body, lambda *_: np.eye(size)
    field._eri, field.mo_coeff = pyscf.ao2mo.restore(8, found.pair_integrals(), size), np.eye(size)
    cas = pyscf.mcscf.CASSCF(field, molecule.orbitals, (more, fewer)).fix_spin_(shift=1.0)
    cas.set(chkfile=None, canonicalization=False, max_cycle_macro=20)
    return cas.state_average_([1 / count] * count) if count > 1 else cas
