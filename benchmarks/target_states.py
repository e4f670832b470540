"""Compares `FciSolver` with PySCF's own solver, on active spaces with close or competing states.

    python -m benchmarks.target_states held-out --jobs 8 [--survey 128] [--only NAME]

The goal: every energy is within 0.1 mHa or reported as not converged, and at most two are that.
`--survey` shrinks the selected CI and leaves full CI out, so that the solver knows as little as it
does in a large active space.
"""

import argparse
import json
import logging
import multiprocessing
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from typing import Any

import numpy as np
from pyscf import fci, gto, lib, mcscf, symm
from pyscf.mcscf import avas

from benchmarks import active_spaces
from benchmarks.active_spaces import Space
from qshard.adapters.pyscf import FciSolver
from qshard.chemistry.states import survey

TOLERANCE = 1e-4


def prepared(space: Space, field: Any, solver: Any = None) -> Any:
    size, orbitals = (space.orbitals, space.electrons), None
    if space.avas:
        count, electrons, orbitals = avas.avas(field, list(space.avas), openshell_option=3)
        size = count, electrons
    cas = mcscf.CASCI(field, *size)
    cas.mo_coeff = cas.mo_coeff if orbitals is None else orbitals
    cas.fcisolver = solver or cas.fcisolver.set(max_cycle=2000, conv_tol=1e-11, max_space=40)
    cas.fcisolver.wfnsym = space.wfnsym
    return cas if space.spin_squared is None else cas.fix_spin_(1.0, space.spin_squared)


def lowest_energy(space: Space, cas: Any) -> float:
    """PySCF starts from one determinant, and can miss a lower state. This starts at random."""
    if space.symmetry is True and cas.mol.groupname in ("Dooh", "Coov"):
        return lowest_about_axis(space, cas)
    (one, constant), solver = cas.get_h1eff(), cas.fcisolver
    start = np.random.default_rng(0).normal(size=cas.ci.shape)
    if space.symmetry:
        irrep = solver.guess_wfnsym(cas.ncas, cas.nelecas, cas.ci)
        start = fci.addons.symmetrize_wfn(start, cas.ncas, cas.nelecas, solver.orbsym, irrep)
    start /= np.linalg.norm(start)
    found = solver.kernel(one, cas.get_h2eff(), cas.ncas, cas.nelecas, ci0=start, ecore=constant)
    return float(min(found[0], cas.e_tot))


def lowest_about_axis(space: Space, cas: Any) -> float:
    """PySCF does not hold the angular momentum, so it is measured in each of many roots."""
    irrep, shape = cas.fcisolver.wfnsym, (cas.ncas, cas.nelecas)
    if irrep is None:
        irrep = cas.fcisolver.guess_wfnsym(*shape)
    irrep = symm.irrep_name2id(cas.mol.groupname, irrep) if isinstance(irrep, str) else irrep
    active = cas.mo_coeff[:, cas.ncore : cas.ncore + cas.ncas]
    turn = active.T @ cas.mol.intor("int1e_cg_irxp")[2] @ active
    solver = fci.direct_spin1_symm.FCI().set(nroots=16, max_cycle=2000, conv_tol=1e-11, verbose=0)
    solver.set(orbsym=np.array(cas.fcisolver.orbsym) % 10, wfnsym=irrep % 10)
    one, constant = cas.get_h1eff()
    for energy, state in zip(
        *solver.kernel(one, cas.get_h2eff(), *shape, ecore=constant), strict=True
    ):
        momentum = np.linalg.norm(fci.direct_nosym.contract_1e(turn, state, *shape))
        has_spin = space.spin_squared in (None, round(fci.spin_square(state, *shape)[0], 2))
        if has_spin and round(momentum) == abs(symm.basis.linearmole_irrep2momentum(irrep)):
            return float(energy)
    return float(cas.e_tot)


def compare(space: Space, survey_size: int | None) -> dict[str, Any]:
    lib.num_threads(1)
    logging.getLogger("qshard").setLevel(logging.ERROR)
    if survey_size:
        survey.SIZES = survey_size // 4, survey_size // 2, survey_size
        survey.FULL_CI_DETERMINANTS = 0
    keys = {name: getattr(space, name) for name in ("basis", "spin", "charge", "symmetry")}
    field = gto.M(atom=space.atoms, verbose=0, **keys).RHF().run(max_cycle=200)
    field = field if field.converged else field.newton().run().undo_soscf()
    own = prepared(space, field).run()
    lowest, began = lowest_energy(space, own), time.perf_counter()
    with FciSolver(ranks=1, threads=1) as solver:
        inside = prepared(space, field, solver).run()
    error = inside.e_tot - lowest
    return {
        "name": space.name,
        "qubits": 2 * int(inside.ncas),
        "verdict": "says so"
        if not inside.converged
        else "right"
        if abs(error) < TOLERANCE
        else "WRONG",
        "error_mha": round(1000 * error, 5),
        "pyscf_above_lowest_mha": round(1000 * (own.e_tot - lowest), 5),
        "doubt": inside.ci.doubt,
        "angles": len(inside.ci.params),
        "seconds": round(time.perf_counter() - began, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("set", choices=["tuning", "held-out", "second-held-out"])
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--survey", type=int)
    parser.add_argument("--only", nargs="*")
    options = parser.parse_args()
    spaces = getattr(active_spaces, options.set.upper().replace("-", "_"))
    spaces = [each for each in spaces if not options.only or each.name in options.only]
    verdicts = []
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("spawn")) as pool:
        jobs = {pool.submit(compare, each, options.survey): each.name for each in spaces}
        for job in as_completed(jobs):
            failure = {"name": jobs[job], "verdict": "failed", "error": repr(job.exception())}
            row = failure if job.exception() else job.result()
            print(json.dumps(row), flush=True)
            verdicts.append(row["verdict"])
    print(json.dumps(Counter(verdicts)))


if __name__ == "__main__":
    main()
