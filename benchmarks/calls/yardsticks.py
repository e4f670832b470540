"""What each call is compared with, for its time and its answer. `i` is always the `Inputs`."""

import subprocess
import sys
from collections.abc import Callable
from functools import cache, partial
from io import StringIO
from typing import NamedTuple

import ffsim
import jax
import numpy as np
import openfermion
import pennylane as qml
from matplotlib.figure import Figure
from pyscf import cc, fci, gto, mcscf, scf
from pyscf.tools import fcidump
from qiskit import qasm3
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer import primitives as aer

import qshard
from benchmarks.calls.inputs import NITROGEN, STEPS, Inputs
from qshard import chemistry

jax.config.update("jax_enable_x64", True)


class Row(NamedTuple):
    call: Callable
    yardstick: str
    check: Callable | None = None
    """Gives two things that must agree. Without it, they are the answer and the yardstick's."""
    tolerance: float = 1e-9
    has_ranks: bool = True


local = partial(Row, has_ranks=False)


def ffsim_state(i, which=0):
    return ffsim.apply_unitary(ffsim.hartree_fock_state(*i.sector), i.operators[which], *i.sector)


def ffsim_moments(i):
    state = ffsim_state(i)
    image = ffsim.linear_operator(i.ffsim_hamiltonian, *i.sector) @ state
    return (mean := np.vdot(state, image).real), np.vdot(image, image).real - mean**2


def ffsim_rdm(i):
    parts = (state := ffsim_state(i)).real.copy(), state.imag.copy()
    return sum(fci.direct_spin1.make_rdm12(part, *i.sector)[1] for part in parts)


def gradient(i, problem=None):
    return qshard.evaluate(*problem or i.problem, gradient=True, **i.on)


def first_gradient(i):
    """Its global phase is new, so the problem is planned and its ranks are started."""
    circuit, *rest = i.problem
    phase = qshard.CircuitBuilder(1).gphase(next(i.numbers) / 1e3).build()
    return gradient(i, (circuit.compose(phase), *rest))


def in_new_process(code):
    return subprocess.run([sys.executable, "-c", code], check=True)


def five_charts(i):
    for _ in range(5):
        (figure := Figure()).subplots().plot(np.arange(i.size.steps) ** 0.5)
        figure.savefig(StringIO(), format="svg")


def solved_by(i, kind, solver=None):
    cas = i.cas(kind)
    cas.fcisolver = solver or cas.fcisolver
    return cas.kernel()[0]


def estimate(i, estimator, observables=None, sets=1):
    angles = i.angles if sets == 1 else i.angles * np.linspace(0.5, 1, sets)[:, None]
    pub = i.qiskit_circuit, observables or i.qiskit_operator, angles
    return estimator.run([pub]).result()[0].data.evs


def share_of_ones(i, sampler):
    pub = i.qiskit_circuit.measure_all(inplace=False), i.angles, i.size.shots
    return (sampler.run([pub]).result()[0].data.meas.array[:, -1] & 1).mean()


def energy_of(i):
    return qml.expval(i.observable)


def node_value(measure, device, i, sampled=False):
    return i.qnode(device, measure, i.size.shots if sampled else None)(i.angles)


def node_gradient(device, i, measure=energy_of):
    return qml.grad(i.qnode(device, measure))(qml.numpy.array(i.angles))


def new_circuit(device, i):
    """Its last gates differ each time, and cancel."""
    pair = [*np.random.default_rng(next(i.numbers)).permutation(i.size.spins)[:3].tolist()]
    return i.qnode(device, energy_of, last=[("Toffoli", [], pair)] * 2)(i.angles)


@cache
def jitted(device, i):
    return jax.jit(jax.grad(i.qnode(device, energy_of)))


NODES = {
    "expval": partial(node_value, energy_of),
    "gradient": node_gradient,
    "jitted gradient": lambda device, i: np.asarray(jitted(device, i)(i.angles)),
    "batch of 8": lambda device, i: i.qnode(device, energy_of)(np.outer(range(8), i.angles)),
    "new circuit": new_circuit,
    "var": partial(node_value, lambda i: qml.var(qml.Z(0) @ qml.X(3))),
    "each Z": partial(node_value, lambda i: [qml.expval(qml.Z(k)) for k in range(i.size.spins)]),
    "probs": partial(node_value, lambda i: qml.probs()),
    "state": partial(node_value, lambda i: qml.state()),
    "density_matrix": partial(node_value, lambda i: qml.density_matrix([1, 4])),
}
SAMPLED_NODES = {
    "sample": lambda *on: node_value(lambda i: qml.sample(), *on, True).mean(axis=0),
    "counts": lambda *on: len(node_value(lambda i: qml.counts(), *on, True)) / on[1].size.shots,
    "expval, shots": lambda *on: node_value(energy_of, *on, True) / on[1].size.spins,
}
_PYSCF_SCRIPT = (
    "from pyscf import fci; from pyscf.tools import fcidump; import numpy as np;"
    "f = fcidump.read('{}', verbose=False); n = f['NORB']; k = fci.cistring.num_strings(n, n // 2);"
    "fci.direct_spin1.energy(f['H1'], f['H2'], np.ones((k, k)), n, f['NELEC'])"
)
TEN_GRADIENTS = f"{STEPS} gradients"

YARDSTICKS = {
    "gradient": gradient,
    "first gradient": first_gradient,
    TEN_GRADIENTS: lambda i: [gradient(i) for _ in range(STEPS)],
    "gradient, Python": lambda i: gradient(i, (i.spin_circuit, i.many_terms[0], i.angles)).gradient,
    "ffsim state": ffsim_state,
    "ffsim energy": lambda i: ffsim_moments(i)[0],
    "ffsim variance": lambda i: ffsim_moments(i)[1],
    "ffsim overlap": lambda i: np.vdot(ffsim_state(i, 1), ffsim_state(i)),
    "ffsim samples": lambda i: ffsim.sample_state_vector(
        ffsim_state(i), norb=i.sector[0], nelec=i.sector[1], shots=i.size.shots
    ),
    "ffsim, PySCF RDMs": ffsim_rdm,
    "ffsim mapping": lambda i: ffsim.qiskit.jordan_wigner(
        ffsim.fermion_operator(i.ffsim_hamiltonian)
    ),
    "ffsim circuit": lambda i: ffsim.qiskit.UCJOpSpinBalancedJW(
        i.operators[0]
    ).definition.decompose(),
    "PySCF reader": lambda i: fcidump.read(i.fcidump, verbose=False),
    "PySCF integrals": lambda i: mcscf.CASCI(
        scf.RHF(gto.M(atom=NITROGEN, basis="6-31g", verbose=0)).run(), *[i.size.active] * 2
    ).get_h2eff(),
    "PySCF CASCI": partial(solved_by, kind=mcscf.CASCI),
    "PySCF CASSCF": partial(solved_by, kind=mcscf.CASSCF),
    "PySCF CCSD(T)": lambda i: (
        (solver := cc.CCSD(i.field, frozen=_frozen(i)).run(conv_tol=1e-9)).e_tot + solver.ccsd_t()
    ),
    "PySCF script": lambda i: in_new_process(_PYSCF_SCRIPT.format(i.fcidump)),
    "OpenFermion reader": lambda i: openfermion.QubitOperator(i.terms.read_text()),
    "Qiskit writer": lambda i: qasm3.dumps(i.qiskit_circuit),
    "Qiskit reader": lambda i: qasm3.loads(qasm3.dumps(i.qiskit_circuit)),
    "Qiskit compose": lambda i: i.qiskit_circuit.compose(
        i.qiskit_circuit.assign_parameters(i.angles).inverse()
    ),
    "Aer estimator": lambda i: estimate(i, aer.EstimatorV2()),
    "Aer, 8 sets": lambda i: estimate(i, aer.EstimatorV2(), sets=8),
    "Aer, each term": lambda i: estimate(i, aer.EstimatorV2(), list(i.qiskit_operator)),
    "Aer sampler": lambda i: share_of_ones(i, aer.SamplerV2()),
    "Matplotlib": five_charts,
    "Qiskit operator": lambda i: SparsePauliOp.from_sparse_list(
        i.sparse_terms, 2 * i.size.orbitals
    ),
    "Qiskit builder": lambda i: Inputs.qiskit_circuit.func(i),
    "OpenFermion lattice": lambda i: openfermion.jordan_wigner(
        openfermion.fermi_hubbard(i.size.orbitals, 1, 1, 4, periodic=False)
    ),
    "OpenFermion spin": lambda i: openfermion.jordan_wigner(
        openfermion.s_squared_operator(i.size.orbitals)
    ),
    "history": lambda i: qshard.history(i.long_run),
    "`evaluate --gradient`": lambda i: i.command(f"evaluate {PROBLEM} --gradient --json"),
} | {
    f"Lightning {name}": partial(call, "lightning.qubit")
    for name, call in (NODES | SAMPLED_NODES).items()
}


def _frozen(i):
    first = 7 - i.size.active // 2
    return [k for k in range(i.field.mol.nao) if not first <= k < first + i.size.active]


@cache
def known(name, i):
    return YARDSTICKS[name](i)


def gives(name, read=lambda answer: answer):
    """A check that something `read` from the answer is that yardstick's answer."""
    return lambda i, answer: (read(answer), known(name, i))


has_energy = gives("ffsim energy", lambda answer: answer.energy)
prints_energy = gives("ffsim energy", lambda answer: answer["energy"])


def is_hamiltonian(i, terms):
    return has_energy(i, qshard.evaluate(i.problem[0], terms, i.problem[2], **i.on))


def is_spin_circuit(i, circuit):
    return gradient(i, (circuit, *i.spin_problem[1:])).energy, known("Aer estimator", i)


def has_largest(i, amplitudes):
    """The sizes are compared, since the sign of a determinant depends on the order of spins."""
    sizes = np.sort(np.abs(list(amplitudes)))[::-1][:8]
    return sizes, np.sort(abs(known("ffsim state", i)))[::-1][:8]


def starts_at_reference(i, ansatz):
    found = qshard.evaluate(ansatz.circuit, i.hamiltonian, **i.on)
    return found.energy, chemistry.reference_energy(i.molecule)


PROBLEM = "{i.qasm} {i.fcidump} --params {i.params}"
CHEMICAL, SAMPLED = 5e-3, 0.15
"""Tolerances, for the energy of an ansatz and for a mean over shots."""


def holds_sector(i, bytes_a_rank):
    return bytes_a_rank * i.ranks >= 32 * ffsim.dim(*i.sector), True


def has_steps_metric(i, text):
    return f" {i.size.steps}.0\n" in text, True


def has_steps(i, steps):
    return steps, i.size.steps
