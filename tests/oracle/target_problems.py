"""Draws small systems, a state of each that a user might ask for, and a way to ask."""

from types import SimpleNamespace

import numpy as np
from pyscf import ao2mo, gto, mcscf, scf
from pyscf.tools import fcidump

import qshard
from tests.oracle.dense_states import DenseSpace

BOUND = [
    ("O", "H", 0.97, 1, (7, 5)),
    ("O", "H", 0.97, 1, (5, 4)),
    ("C", "H", 1.12, 1, (5, 5)),
    ("N", "H", 1.04, 2, (4, 4)),
    ("B", "H", 1.23, 0, (4, 5)),
    ("N", "O", 1.15, 1, (7, 5)),
    ("O", "O", 1.21, 2, (8, 6)),
    ("C", "N", 1.17, 1, (3, 3)),
    ("B", "B", 1.6, 0, (2, 3)),
]
"""Two atoms, their distance, the unpaired electrons, and an active space."""
APART = [
    ("C", "O", 4, (6, 6)),
    ("C", "F", 3, (7, 6)),
    ("N", "F", 4, (8, 6)),
    ("O", "H", 3, (5, 4)),
    ("B", "F", 2, (6, 6)),
    ("O", "F", 3, (9, 6)),
]
IRREPS = {
    "Coov": ["A1", "A2", "E1x", "E1y", "E2x", "E2y"],
    "Dooh": ["A1g", "A2g", "A1u", "E1gx", "E1uy", "E2gx", "E2gy", "E2ux"],
}


def pick(rng, *choices):
    return choices[rng.integers(len(choices))]


def drawn(seed):
    """Draw a case. It has either a `mole` with an active `space`, or `integrals` in a `unit`."""
    rng = np.random.default_rng(seed)
    case = SimpleNamespace(
        mole=None, irrep=None, unit=1.0, count=pick(rng, 1, 1, 2, 3), lattice=None
    )
    case.command = pick(rng, "exact", "exact", "exact", "solve", "solve", "sweep", "solver")
    pick(rng, _bound, _bound, _apart, _ring, _model, _lattice)(case, rng)
    electrons, orbitals = case.space
    spins = range(electrons % 2, min(electrons, 2 * orbitals - electrons, 3) + 1, 2)
    spin = pick(rng, *spins)
    case.electrons = (electrons + spin) // 2, (electrons - spin) // 2
    case.multiplicity = None if case.lattice and spin < 2 and rng.integers(2) else spin + 1
    case.count = 1 if case.command == "sweep" else case.count
    case.steps = pick(rng, None, None, None, int(rng.integers(1, 12)))
    case.tolerance = pick(rng, None, None, None, 1e-4 * case.unit)
    case.vectors = pick(rng, None, None, 2, 4) if case.count == 1 else None
    return case


def _diatomic(case, rng, atoms, distance, **options):
    place, axis = pick(rng, np.zeros(3), rng.normal(size=3).round(2)), pick(rng, 2, 2, 0)
    places = place, place + distance * np.eye(3)[axis]
    case.geometry = "; ".join(
        f"{a} {x} {y} {z}" for a, (x, y, z) in zip(atoms, places, strict=True)
    )
    case.mole = gto.M(atom=case.geometry, symmetry=True, verbose=0, **options)
    case.irrep = pick(rng, *IRREPS[case.mole.groupname])


def _bound(case, rng):
    *atoms, distance, spin, case.space = pick(rng, *BOUND)
    _diatomic(
        case, rng, atoms, round(distance * rng.uniform(0.9, 1.3), 3), basis="6-31g", spin=spin
    )
    case.source = pick(rng, "geometry", "geometry", "mole", "field", "cas")
    case.command = pick(rng, *[case.command] * 7, "relax")


def _apart(case, rng):
    *atoms, spin, case.space = pick(rng, *APART)
    _diatomic(case, rng, atoms, round(4 * 25 ** rng.random(), 1), basis="sto-3g", spin=spin)
    case.source = "atomic"


def _ring_geometry(rng, count):
    angles, side = 2 * np.pi * np.arange(count) / count, pick(rng, 0.9, 1.5, 3.0)
    points = side / 2 / np.sin(np.pi / count) * np.array([np.cos(angles), np.sin(angles)])
    return "; ".join(f"H {x} {y} 0" for x, y in points.T.round(pick(rng, 5, 6, 7, 15)))


def _ring(case, rng):
    count = pick(rng, 3, 3, 4, 5)
    case.geometry, case.space, case.source = _ring_geometry(rng, count), (count, count), "geometry"
    case.mole = gto.M(atom=case.geometry, spin=count % 2, verbose=0)


def _model(case, rng):
    """A d shell, or a ring of atoms, in a weak field and any unit."""
    case.unit, field = (
        10 ** pick(rng, 0, rng.uniform(-6, 4)),
        pick(rng, 0, 10 ** rng.uniform(-9, -3)),
    )
    if rng.integers(2):
        ion = gto.M(atom="Fe", basis="sto-3g", charge=2, spin=4, verbose=0)
        two = ion.intor("int2e")[np.ix_(*[ion.search_ao_label("3d")] * 4)]
        one, case.space = np.diag([0, 0, 0.04, 0, 0.04]), (pick(rng, 2, 3, 4, 7), 5)
    else:
        count = pick(rng, 3, 4)
        ring = gto.M(atom=_ring_geometry(rng, count), spin=count % 2, verbose=0)
        core = scf.hf.get_hcore(ring)
        orbitals = scf.hf.eig(core, ring.intor("int1e_ovlp"))[1]
        one, two = orbitals.T @ core @ orbitals, ao2mo.restore(1, ao2mo.full(ring, orbitals), count)
        case.space = count, count
    noise = rng.normal(size=one.shape)
    case.integrals = case.unit * (one + field * (noise + noise.T)), case.unit * two
    case.source = "file"


def _lattice(case, rng):
    sites, case.unit = pick(rng, 3, 4, 5), 10 ** pick(rng, 0, 0, rng.uniform(-6, 4))
    ring = [(k, (k + 1) % sites) for k in range(sites)]
    bonds, repulsion = (
        pick(rng, ring, ring[:-1], [(0, k) for k in range(1, sites)]),
        pick(rng, 2, 8),
    )
    one, two = np.zeros((sites,) * 2), np.zeros((sites,) * 4)
    one[tuple(np.transpose(bonds))], two[(range(sites),) * 4] = -case.unit, repulsion * case.unit
    listed = ",".join(f"{a}-{b}" for a, b in bonds)
    case.lattice = f"hubbard bonds={listed} t={case.unit!r} u={repulsion * case.unit!r}"
    case.integrals, case.space, case.source = (one + one.T, two), (sites, sites), "lattice"


def user_s_cas(case):
    """Build a CASCI object with orbitals such as a user would bring."""
    (electrons, orbitals), mole = case.space, case.mole
    if case.source == "atomic":
        weights, vectors = np.linalg.eigh(mole.intor("int1e_ovlp"))
        adapted = np.hstack(mole.symm_orb)
        names = np.array(mole.ao_labels())[abs(adapted).argmax(axis=0)]
        core = [k for k, name in enumerate(names) if "s" in name and "H" not in name]
        field, order = scf.ROHF(mole), [*core, *sorted({*range(mole.nao)} - {*core})]
        field.mo_coeff, field.converged = (
            vectors / np.sqrt(weights) @ vectors.T @ adapted[:, order],
            True,
        )
        field.mo_occ = sum(np.arange(mole.nao) < count for count in mole.nelec) * 1.0
    else:
        field = mole.RHF().run(conv_tol=1e-11)
    cas = mcscf.CASCI(field, orbitals, case.electrons, (mole.nelectron - electrons) // 2)
    cas.fcisolver.wfnsym, cas.canonicalization = case.irrep, False
    return cas


def loaded(case, folder):
    """Load the case as its user would."""
    target = {"multiplicity": case.multiplicity, "irrep": case.irrep}
    if case.source == "lattice":
        return qshard.load_molecule(case.lattice, **target)
    if case.source == "file":
        path, sizes = folder / "FCIDUMP", (case.space[1], case.electrons)
        fcidump.from_integrals(str(path), *case.integrals, *sizes, tol=0, float_format=" %.17g")
        return qshard.load_molecule(path, **target)
    if case.source in ("cas", "atomic"):
        cas = user_s_cas(case).fix_spin_(ss=(case.multiplicity**2 - 1) / 4)
        cas.fcisolver.nroots = case.count
        return qshard.load_molecule(cas)
    target["active_space"], mole = case.space, case.mole
    if case.source == "geometry":
        return qshard.load_molecule(case.geometry, basis=mole.basis, spin=mole.spin, **target)
    return qshard.load_molecule(mole if case.source == "mole" else user_s_cas(case)._scf, **target)


def dense_space(case, basis):
    """Build the oracle, in the orbitals that came with a result."""
    if case.mole is None:
        return DenseSpace(0.0, *case.integrals, case.electrons)
    return DenseSpace.in_orbitals(case.mole, basis.mo_coeff, basis.ncore, case.electrons)
