"""Times what reads a sector, on a random state, for each storage. Run it from the repository root.

    PYTHONPATH=. python journal/irrep-observables/measure.py FOLDER [--storage irrep sector]

FOLDER has circuit.qasm and FCIDUMP, which give the sector, its labels and the Hamiltonian.
"""

import argparse
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from qshard.api.inputs import load_problem
from qshard.arithmetic.plan import Phase
from qshard.chemistry import Molecule, jordan_wigner, spin_squared_operator
from qshard.compiler.planner import Planner
from qshard.compiler.sector.density import plan_density
from qshard.model.pauli import PauliSum
from qshard.placement.placement import place
from qshard.rank.outside_sector import square_outside
from qshard.rank.program import Program
from qshard.rank.sector_density import measure_densities
from qshard.rank.state import LocalState
from tests.support.meshes import run_on_mesh
from tests.support.sector_operators import global_mask_of, pauli_plan, plan_of


def seconds(plan, function, options):
    program = Program(plan, place(plan, options.ranks))

    def serve(mesh):
        state, found = LocalState(program, mesh, options.threads), []
        state.begin(np.zeros(0), with_lam=plan.vectors == 2)
        for vector in state.work.psi, state.work.lam:
            if vector is not None:  # Padding is not left zero, which changes no time.
                np.random.default_rng(0).random(out=vector)
                vector /= (len(vector) * options.ranks) ** 0.5
        for _ in range(options.repeats):
            state.layout, start = program.placement.start_layout, time.perf_counter()
            function(state)
            found.append(time.perf_counter() - start)
        return min(found)

    return max(run_on_mesh(serve, [options.ranks], threads=options.threads))


def distorted(orbitals):
    """Random real integrals, which have no point group."""
    rng = np.random.default_rng(0)
    one, two = rng.normal(size=[orbitals] * 2), rng.normal(size=[orbitals] * 4)
    two = two + two.transpose(1, 0, 2, 3)
    two = two + two.transpose(0, 1, 3, 2)
    one, two = one + one.T, two + two.transpose(2, 3, 0, 1)
    return jordan_wigner(Molecule(0.0, np.stack([one] * 2), np.stack([two] * 3), (1, 1)))


def cases(shape, hamiltonian):
    orbitals, rng = shape.qubits // 2, np.random.default_rng(0)

    def density(vectors):
        phase = Phase("density", plan_density(orbitals, shape, global_mask_of(shape)), vectors)
        plan = plan_of(shape, {"density": phase}, ("density",))
        return plan, lambda state: measure_densities(state, "density", 1.0)

    def paulis(operator):
        return pauli_plan(operator, shape), lambda state: state.run("hamiltonian")

    def leaving(masks):
        operator = PauliSum.from_masks(masks, 0 * masks, rng.normal(size=len(masks)))
        return pauli_plan(operator, shape), square_outside

    def some(count, width):
        return np.array([(1 << rng.permutation(shape.qubits)[:width]).sum() for _ in range(count)])

    yield "spin", lambda: paulis(spin_squared_operator(orbitals, "interleaved"))
    yield "paulis", lambda: paulis(hamiltonian)
    yield "density", lambda: density(1)
    yield "pool", lambda: density(2)
    yield "field", lambda: leaving(1 << np.arange(shape.qubits))
    yield "narrow", lambda: leaving(some(200, 4))
    yield "many", lambda: leaving(some(2000, 4))
    yield "wide", lambda: leaving(some(100, 12))
    yield "distorted", lambda: (pauli_plan(distorted(orbitals), shape), square_outside)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--storage", nargs="+", default=["irrep", "sector"])
    parser.add_argument("--only", nargs="+")
    parser.add_argument("--electrons", type=int, help="of each spin, in place of the molecule's")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for folder in options.folders:
        problem = load_problem(folder / "circuit.qasm", folder / "FCIDUMP", "interleaved")
        for storage in options.storage:
            shape = Planner(problem, storage=storage).shapes(options.ranks)[0]
            if count := options.electrons:
                shape = replace(shape, sector=replace(shape.sector, counts=((count, count),)))
            for name, make in cases(shape, problem.hamiltonian):
                if name in (options.only or [name]):
                    print(
                        folder.name, storage, name, f"{seconds(*make(), options):.3g}", flush=True
                    )


if __name__ == "__main__":
    main()
