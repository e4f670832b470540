"""Right answers by NumPy, SciPy and PySCF. Nothing here imports qshard."""

import hashlib
import os
import pickle
from functools import cache, wraps
from itertools import product
from pathlib import Path

import numpy as np
import problems as p
from scipy import sparse

MODES = 2 * p.SITES
INDEX = np.arange(1 << MODES)


def remembered(function):
    """Keep slow results on disk, under the hash of the arguments and of both source files."""
    sources = Path(__file__).read_bytes() + Path(p.__file__).read_bytes()
    folder = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "qshard-record"

    @cache
    @wraps(function)
    def recall(*arguments):
        path = (
            folder
            / hashlib.md5(sources + repr((function.__name__, arguments)).encode()).hexdigest()
        )
        if not path.exists():
            folder.mkdir(parents=True, exist_ok=True)
            (new := path.with_suffix(f".{os.getpid()}")).write_bytes(
                pickle.dumps(function(*arguments))
            )
            new.rename(path)
        return pickle.loads(path.read_bytes())

    return recall


@cache
def lower(mode):
    filled = INDEX[INDEX >> mode & 1 == 1]
    signs = 1.0 - 2 * (np.bitwise_count(filled & (1 << mode) - 1) & 1)
    return sparse.csr_array((signs, (filled ^ 1 << mode, filled)), shape=(len(INDEX),) * 2)


@cache
def excitation(modes):
    if len(modes) == 2:
        one = lower(modes[0]).T @ lower(modes[1])
    else:
        one = lower(modes[0]).T @ lower(modes[1]).T @ lower(modes[3]) @ lower(modes[2])
    return sparse.csr_array(one - one.T)


@cache
def hubbard(u):
    number = [lower(k).T @ lower(k) for k in range(MODES)]
    hops = sum(lower(k).T @ lower(k + 2) for k in range(MODES - 2))
    pairs = sum(number[k] @ number[k + 1] for k in range(0, MODES, 2))
    return sparse.csr_array(u * pairs - hops - hops.T)


@cache
def levels(u, up=p.ELECTRONS[0]):
    """Return a sector's basis states, energies and eigenvectors."""
    ups, downs = (np.bitwise_count(INDEX & mask) for mask in (0x1555, 0x2AAA))
    states = INDEX[(ups == up) & (downs == p.ELECTRONS[1])]
    return states, *np.linalg.eigh(hubbard(u)[states][:, states].toarray())


@remembered
def ground(variant):
    states, _, vectors = levels(p.repulsion(variant))
    psi = np.zeros(len(INDEX))
    psi[states] = vectors[:, 0]
    return psi


def halves(psi, qubit):
    view = psi.reshape(-1, 2, 1 << qubit)
    return view[:, 0], view[:, 1]


def quarter(psi, first, second, bit):
    """Return the view in which the first qubit is 1 and the second is `bit`."""
    low, high = sorted((first, second))
    view = psi.reshape(-1, 2, 1 << high - low - 1, 2, 1 << low)
    return view[:, 1, :, bit] if first == high else view[:, bit, :, 1]


def pauli(psi, letter, qubit):
    out = np.empty_like(psi, dtype=complex if letter == "Y" else None)
    (a, b), (c, d) = halves(psi, qubit), halves(out, qubit)
    c[:], d[:] = (b, a) if letter == "X" else (a, -b) if letter == "Z" else (-1j * b, 1j * a)
    return out


def apply_terms(terms, psi):
    out = np.zeros(len(psi), complex)
    for weight, text in terms:
        image = psi
        for factor in text.split():
            image = pauli(image, factor[0], int(factor[1:]))
        out += weight * image
    return out


def slope(name, on, psi):
    """Return K psi, where the gate is exp(angle K)."""
    if name.startswith("fermionic"):
        return excitation(on) @ psi / 2
    out = np.zeros_like(psi)
    if name == "cp":
        quarter(out, *on, 1)[:] = 1j * quarter(psi, *on, 1)
    elif name == "ry":
        (a, b), (c, d) = halves(psi, *on), halves(out, *on)
        c[:], d[:] = -b / 2, a / 2
    else:
        out = -0.5j * pauli(psi, name[1].upper(), *on)
    return out


def apply_gate(gate, x, psi, sign=1):
    """Return the new state. The old one may be overwritten."""
    name, on, k = gate
    if name == "x":
        return pauli(psi, "X", *on)
    if name == "cx":
        a, b = quarter(psi, *on, 0), quarter(psi, *on, 1)
        a[:], b[:] = b.copy(), a.copy()
        return psi
    angle = sign * x[k]
    if name == "cp":
        quarter(psi, *on, 1)[:] *= np.exp(1j * angle)
        return psi
    once, cos, sin = slope(name, on, psi), np.cos(angle / 2), np.sin(angle / 2)
    if name.startswith("fermionic"):
        return psi + 2 * sin * once + 4 * (1 - cos) * slope(name, on, once)
    return cos * psi + 2 * sin * once


def state(kind, variant, x, start=None):
    qubits, gates = p.circuit(kind)
    psi = np.zeros(1 << qubits, float if kind in ("lent", "loss") else complex)
    psi[0] = 1
    if kind == "start":
        psi = ground(variant) if start is None else np.array(start)
    for gate in gates:
        psi = apply_gate(gate, x, psi)
    return psi


def molecular(kind, variant, matrix, electrons):
    """Apply H to a CI matrix."""
    from pyscf.fci import direct_spin1 as fci

    constant, one, two, _ = p.integrals(kind, variant)
    if not sum(electrons):
        return constant * matrix
    joined = fci.absorb_h1e(one, two, len(one), electrons, 0.5)
    return constant * matrix + fci.contract_2e(joined, matrix, len(one), electrons)


def apply_molecule(psi):
    """With blocked spins, the full vector is one CI matrix for each pair of electron counts."""
    n = p.LENT_ORBITALS
    table, out = psi.reshape(1 << n, -1), np.zeros((1 << n, 1 << n))
    strings = [np.flatnonzero(np.bitwise_count(np.arange(1 << n)) == k) for k in range(n + 1)]
    for down, up in product(range(n + 1), repeat=2):
        block = np.ix_(strings[down], strings[up])
        out[block] = molecular("lent", 0, table[block], (down, up))
    return out.ravel()


def loss(kind, variant, psi):
    """Return the value, and its derivative by the bra."""
    if kind == "lent":
        lam = apply_molecule(psi)
    elif kind in ("loss", "start"):
        lam = hubbard(p.quenched(variant)) @ psi
    else:
        lam = apply_terms(p.terms(p.circuit(kind)[0], variant), psi)
    energy = np.sum(psi.conj() * lam).real
    if kind != "loss":
        return energy, lam
    w, twice = p.LOSS, hubbard(p.quenched(variant)) @ lam
    value = w["energy"] * energy + w["variance"] * (lam @ lam - energy**2)
    lam = w["energy"] * lam + w["variance"] * (twice - 2 * energy * lam)
    other = state(kind, variant, p.angles(kind, variant) / 2)
    for weight, target in (w["stored"], ground(variant)), (w["circuit"], other):
        value, lam = value + weight * (target @ psi) ** 2, lam + weight * (target @ psi) * target
    return value, lam


def value_and_gradient(kind, variant, x, start=None):
    value, lam = loss(kind, variant, psi := state(kind, variant, x, start))
    gradient = np.zeros(len(x))
    for gate in reversed(p.circuit(kind)[1]):
        if gate[2] is not None:
            gradient[gate[2]] = 2 * np.sum(lam.conj() * slope(*gate[:2], psi)).real
        psi, lam = apply_gate(gate, x, psi, -1), apply_gate(gate, x, lam, -1)
    return value, gradient


@remembered
def energy(kind, variant, x):
    return loss(kind, variant, state(kind, variant, x))[0]


@remembered
def double_occupancy(kind, variant, x):
    psi = state(kind, variant, x)
    return np.sum(psi.conj() * apply_terms(p.DOUBLE, psi)).real


def metric(kind, x):
    """A rotation's derivative is half the state at an angle that is larger by pi."""
    psi = state(kind, 0, x)
    slopes = np.array([state(kind, 0, x + np.pi * unit) / 2 for unit in np.eye(len(x))])
    along = slopes.conj() @ psi
    return (slopes.conj() @ slopes.T - np.outer(along, along.conj())).real


@remembered
def descent(kind, variant, seed, start=None):
    """Return each step's energy, gradient norm and parameters, for plain or natural descent."""
    x, steps = p.angles(kind, seed), []
    for _ in range(p.STEPS[kind]):
        value, gradient = value_and_gradient(kind, variant, x, start)
        steps.append((value, np.linalg.norm(gradient), x))
        if kind == "natural":
            gradient = np.linalg.solve(metric(kind, x) + p.SHIFT * np.eye(len(x)), gradient)
        x = x - p.RATE * gradient
    return steps


@cache
def pauli_levels(variant):
    return np.linalg.eigh([apply_terms(p.terms(10, variant), unit).conj() for unit in np.eye(1024)])


@remembered
def lowest(kind, variant):
    if kind == "exact":
        return pauli_levels(variant)[0][:2]
    return levels(p.repulsion(variant))[1][: 1 if kind == "ground" else 3]


@remembered
def evolution(kind, variant):
    if kind == "evolve":
        (states, energies, vectors), start = levels(p.quenched(variant)), ground(variant)
        factors, terms = [np.exp(-1j * t * energies) for t in p.REAL_TIMES], p.DOUBLE
    else:
        (energies, vectors), states = pauli_levels(variant), np.arange(1024)
        start = state(kind, variant, p.angles(kind, variant))
        factors, terms = [np.exp(-t * energies) for t in p.IMAGINARY_TIMES], p.SPIN
    shares, rows = vectors.conj().T @ start[states], []
    for factor in factors:
        norm, psi = np.linalg.norm(factor * shares), np.zeros(len(start), complex)
        psi[states] = vectors @ (factor * shares) / norm
        mean = energies @ abs(factor * shares / norm) ** 2
        rows.append(
            [mean, np.vdot(start, psi), np.vdot(psi, apply_terms(terms, psi)), np.log(norm)]
        )
    return dict(zip(("energies", "overlaps", "values", "log_norms"), np.array(rows).T, strict=True))


@remembered
def response(kind, variant):
    u, psi = p.repulsion(variant), ground(variant)

    def resolvent(images, change, sign):
        states, energies, vectors = levels(u, p.ELECTRONS[0] + change)
        shares, gaps = np.array(images)[:, states] @ vectors, energies - levels(u)[1][0]
        return np.array([shares / (z - sign * gaps) @ shares.T for z in p.FREQUENCIES])

    if kind == "spectrum":
        return resolvent([apply_terms(p.SPIN, psi).real], 0, 1).ravel()
    modes = [lower(2 * orbital) for orbital in p.GREEN_ORBITALS]
    added = resolvent([mode.T @ psi for mode in modes], 1, 1)
    return added + resolvent([mode @ psi for mode in modes], -1, -1)


@remembered
def solution(variant, amplitudes):
    """Return full CI's energy, and the energy and variance of a state with interleaved spins."""
    strings = [k for k in range(64) if k.bit_count() == 3]
    matrix, amplitudes = np.zeros((20, 20)), dict(amplitudes)
    for (i, up), (j, down) in product(enumerate(strings), repeat=2):
        ups, downs = ([k for k in range(6) if own >> k & 1] for own in (up, down))
        index = sum(1 << 2 * k for k in ups) + sum(2 << 2 * k for k in downs)
        matrix[i, j] = (-1) ** sum(b < a for a in ups for b in downs) * amplitudes[str(index)]
    whole = [
        molecular("solve", variant, unit.reshape(20, 20), (3, 3)).ravel() for unit in np.eye(400)
    ]
    image = np.array(whole) @ matrix.ravel()
    mean = matrix.ravel() @ image
    return np.linalg.eigvalsh(whole)[0], mean, image @ image - mean**2


@remembered
def casscf(variant, orbitals):
    """Return PySCF's full CI in these orbitals, and its own minimum from Hartree-Fock's."""
    from pyscf import gto, mcscf

    mean = gto.M(atom=p.hydrogens(variant), basis="6-31g", verbose=0).RHF().run(conv_tol=1e-12)
    fixed, free = mcscf.CASCI(mean, 6, 6), mcscf.CASSCF(mean, 6, 6).set(conv_tol=1e-13)
    fixed.fcisolver.conv_tol = free.fcisolver.conv_tol = 1e-14
    return fixed.kernel(np.array(orbitals))[0], free.kernel()[0]
