"""The functions of `import qshard`."""

from functools import cache, partial

import numpy as np
from pyscf import fci

import qshard
from benchmarks.calls.inputs import NITROGEN, STEPS
from benchmarks.calls.yardsticks import (
    CHEMICAL,
    SAMPLED,
    TEN_GRADIENTS,
    Row,
    first_gradient,
    gives,
    gradient,
    has_energy,
    has_largest,
    has_steps,
    has_steps_metric,
    holds_sector,
    is_hamiltonian,
    is_spin_circuit,
    known,
    local,
    starts_at_reference,
)
from qshard import chemistry, formats
from qshard.adapters import operators

_SLOW_DESCENT = {"name": "adam", "learning_rate": 1e-3}


def is_trained(i, status):
    """Its energy is that of its parameters, and lower than at the start."""
    energy = gradient(i, (*i.problem[:2], status.params)).energy
    return (status.energy, status.energy < known("ffsim energy", i)), (energy, True)


def resumed(i):
    return qshard.resume(run := _run_to_extend(i), steps=qshard.status(run).step + STEPS, **i.on)


@cache
def _run_to_extend(i):
    qshard.train(*i.problem, **(options := i.new_run(1)), optimizer=_SLOW_DESCENT)
    return options["run"]


def built(i):
    builder = qshard.CircuitBuilder(i.size.spins)
    for name, angles, qubits in i.spin_gates([builder.parameter() for _ in i.angles]):
        getattr(builder, name.lower().replace("not", "x"))(*angles, *qubits)
    return builder.build()


def is_openfermions(name, i, terms):
    """Both have the same expectation value, in a state with no symmetry between the spins."""
    both = terms, operators.from_openfermion(known(name, i))
    circuit, params = i.states[0]
    return [qshard.evaluate(circuit, each, params[::-1], **i.on).energy for each in both]


def recipe(i):
    (circuit, params), (other, values) = i.states
    both = circuit.compose(other.bind(values).inverse())
    return qshard.simulate(both, params, amplitudes=[0], **i.on).amplitudes[0]


def simulate(i, **asked):
    return qshard.simulate(*i.states[0], **asked, **i.on)


def _marginal(i):
    """Of the first orbital's spin-up electron, which is the lowest bit of a row's string."""
    strings = fci.cistring.make_strings(range(i.sector[0]), i.sector[1][0])
    return (abs(known("ffsim state", i).reshape(len(strings), -1)[strings & 1 == 1]) ** 2).sum()


def _share(i, counts):
    return sum(
        times for state, times in counts.items() if int(state) & 1
    ) / i.size.shots, _marginal(i)


def _solution(i, ansatz):
    return qshard.solve(i.nitrogen, run=i.fresh(), ansatz=ansatz, exact=False, **i.on).energy


ROWS = {
    "load_molecule, FCIDUMP": local(
        lambda i: qshard.load_molecule(i.fcidump), "PySCF reader", is_hamiltonian
    ),
    "load_molecule, geometry": local(
        lambda i: qshard.load_molecule(NITROGEN, basis="6-31g", active_space=(i.size.active,) * 2),
        "PySCF integrals",
        gives("PySCF CASCI", chemistry.exact_energy),
        1e-6,
    ),
    "read_hamiltonian": local(
        lambda i: qshard.read_hamiltonian(i.terms), "OpenFermion reader", is_hamiltonian
    ),
    "jordan_wigner": local(
        lambda i: chemistry.jordan_wigner(i.molecule), "ffsim mapping", is_hamiltonian
    ),
    "load_molecule, ffsim": local(
        lambda i: qshard.load_molecule(i.ffsim_hamiltonian, electrons=i.sector[1]),
        "PySCF reader",
        is_hamiltonian,
    ),
    "write_fcidump": local(
        lambda i: formats.write_fcidump(i.molecule),
        "PySCF reader",
        lambda i, text: is_hamiltonian(i, formats.parse_fcidump(text)),
    ),
    "write_operator": local(
        lambda i: formats.write_operator(i.hamiltonian),
        "OpenFermion reader",
        lambda i, text: is_hamiltonian(i, formats.parse_operator(text)),
    ),
    "PauliSum.from_terms": local(
        lambda i: qshard.PauliSum.from_terms(i.hamiltonian.terms()),
        "Qiskit operator",
        is_hamiltonian,
    ),
    "hubbard": local(
        lambda i: chemistry.jordan_wigner(qshard.hubbard(i.size.orbitals)),
        "OpenFermion lattice",
        partial(is_openfermions, "OpenFermion lattice"),
    ),
    "spin_squared_operator": local(
        lambda i: chemistry.spin_squared_operator(i.size.orbitals, "interleaved"),
        "OpenFermion spin",
        partial(is_openfermions, "OpenFermion spin"),
    ),
    "CircuitBuilder": local(built, "Qiskit builder", is_spin_circuit),
    "exact_energy": local(lambda i: chemistry.exact_energy(i.nitrogen), "PySCF CASCI", None, 1e-7),
    "ccsd_t_energy": local(
        lambda i: chemistry.ccsd_t_energy(i.nitrogen), "PySCF CCSD(T)", None, 1e-6
    ),
    "write_qasm": local(
        lambda i: qshard.write_qasm(i.spin_circuit),
        "Qiskit writer",
        lambda i, text: is_spin_circuit(i, qshard.parse_qasm(text)),
    ),
    "parse_qasm": local(
        lambda i: qshard.parse_qasm(qshard.write_qasm(i.spin_circuit)),
        "Qiskit reader",
        is_spin_circuit,
    ),
    "compose, inverse, bind": local(
        lambda i: i.spin_circuit.compose(i.spin_circuit.bind(i.angles).inverse()),
        "Qiskit compose",
        lambda i, both: (qshard.simulate(both, i.angles, amplitudes=[0], **i.on).amplitudes[0], 1),
    ),
    **{
        f"build_ansatz, {name}": local(
            lambda i, name=name: qshard.build_ansatz(name, i.molecule),
            "first gradient",
            starts_at_reference,
        )
        for name in ("uccsd", "kupccgsd", "lucj", "givens")
    },
    "build_pool": local(
        lambda i: qshard.build_pool("fermionic", i.molecule),
        "first gradient",
        lambda i, pool: (len(pool.gates) > i.size.orbitals, True),
    ),
    "evaluate": Row(lambda i: qshard.evaluate(*i.problem, **i.on).energy, "ffsim energy"),
    "evaluate, gradient": Row(lambda i: gradient(i, i.spin_problem).gradient, "Lightning gradient"),
    "evaluate, a Molecule": Row(
        lambda i: gradient(i, (i.problem[0], i.molecule, i.problem[2])), "gradient", has_energy
    ),
    "evaluate, files": Row(
        lambda i: gradient(i, (i.qasm, i.fcidump, i.params)), "gradient", has_energy
    ),
    "evaluate, a new circuit": Row(first_gradient, "ffsim energy", has_energy),
    "simulate, largest": Row(
        lambda i: simulate(i, largest=8).amplitudes.values(), "ffsim state", has_largest
    ),
    "simulate, amplitudes": Row(
        lambda i: (
            qshard.simulate(
                i.spin_circuit, i.angles, amplitudes=range(1 << i.size.spins), **i.on
            ).amplitudes
        ),
        "Lightning state",
        lambda i, found: (
            np.reshape(list(found.values()), [2] * i.size.spins).T.ravel(),
            known("Lightning state", i),
        ),
    ),
    "simulate, marginals": Row(
        lambda i: simulate(i, marginals=range(8)).marginals,
        "ffsim state",
        lambda i, found: (found[1::2].sum(), _marginal(i)),
    ),
    "simulate, shots": Row(
        lambda i: simulate(i, shots=i.size.shots).counts, "ffsim samples", _share, SAMPLED
    ),
    "simulate, run": Row(
        lambda i: simulate(i, largest=8, run=i.fresh()).amplitudes.values(),
        "first gradient",
        has_largest,
    ),
    "analyze": Row(lambda i: qshard.analyze(*i.problem, **i.on), "ffsim energy", has_energy),
    "analyze, run": Row(lambda i: qshard.analyze(run=i.run, **i.on), "ffsim energy", has_energy),
    "analyze, variance": Row(
        lambda i: qshard.analyze(*i.problem, variance=True, **i.on).variance, "ffsim variance"
    ),
    "analyze, RDMs": Row(
        lambda i: qshard.analyze(*i.problem, density_matrices=True, **i.on).two_rdm.real,
        "ffsim, PySCF RDMs",
    ),
    "ci_matrix": Row(
        lambda i: qshard.ci_matrix(run=i.run, **i.on),
        "ffsim state",
        lambda i, found: (abs(np.vdot(found, known("ffsim state", i))), 1),
    ),
    "overlap": Row(lambda i: qshard.overlap(*i.states[::-1], **i.on), "ffsim overlap"),
    "overlap, composed": Row(recipe, "ffsim overlap"),
    "train": Row(
        lambda i: qshard.train(*i.problem, **i.new_run(STEPS), optimizer=_SLOW_DESCENT),
        TEN_GRADIENTS,
        is_trained,
    ),
    "train, lbfgs": Row(
        lambda i: qshard.train(*i.problem, **i.new_run(STEPS), optimizer="lbfgs"),
        TEN_GRADIENTS,
        is_trained,
    ),
    "resume": Row(resumed, TEN_GRADIENTS, is_trained),
    "sweep, 2 starts": Row(
        lambda i: qshard.sweep(
            [i.hamiltonian],
            circuit=i.problem[0],
            starts=[i.problem[2]] * 2,
            optimizer=_SLOW_DESCENT,
            **i.new_run(STEPS // 2),
        )[1],
        TEN_GRADIENTS,
        is_trained,
    ),
    "solve": Row(partial(_solution, ansatz="uccsd"), "PySCF CASCI", None, CHEMICAL),
    "solve, adapt": Row(partial(_solution, ansatz="adapt"), "PySCF CASCI", None, CHEMICAL),
    "plan": Row(
        lambda i: qshard.plan(*i.problem[:2], ranks=i.ranks).memory_per_rank_bytes,
        "first gradient",
        holds_sector,
    ),
    "plan, machines": local(
        lambda i: qshard.plan(*i.problem[:2]).machines_needed,
        "first gradient",
        lambda i, found: (found, 1),
    ),
    "status": local(lambda i: qshard.status(i.long_run).step, "gradient", has_steps),
    "history": local(
        lambda i: sum(isinstance(each, qshard.Committed) for each in qshard.history(i.long_run)),
        "gradient",
        has_steps,
    ),
    "watch": local(lambda i: qshard.watch(i.long_run, id, after_step=0).step, "history", has_steps),
    "metrics": local(lambda i: qshard.metrics(i.long_run), "gradient", has_steps_metric),
    "write_report": local(
        lambda i: qshard.write_report(i.long_run, i.fresh()).read_text(),
        "Matplotlib",
        lambda i, text: ("<svg" in text, True),
    ),
    "trained_circuit": local(
        lambda i: qshard.trained_circuit(i.run)[1],
        "gradient",
        lambda i, found: (found, i.problem[2]),
    ),
    "verify": local(
        lambda i: qshard.verify(i.run).problems, "gradient", lambda i, found: (len(found), 0)
    ),
}
