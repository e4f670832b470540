"""A command that is repeated with one thing changed is refused, or answers as a fresh run does."""

import inspect
import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import gto

import qshard
from qshard.api.connection import Resources
from qshard.model.adaptation import AdaptLimits
from qshard.model.problem import Problem
from qshard.model.search import EigenSearch

LIH = "Li 0 0 0; H 0 0 1.6"


def lih(atoms=LIH, **options):
    return qshard.load_molecule(atoms, **{"active_space": (2, 5), **options})


def in_field(strength):
    mean_field = gto.M(atom=LIH, symmetry=True, verbose=0).RHF()
    one_body = mean_field.get_hcore() + strength * mean_field.mol.intor("int1e_r")[2]
    mean_field.get_hcore = lambda *_: one_body
    return lih(mean_field.run(conv_tol=1e-12))


MOLECULE = lih()
CIRCUIT, PARAMS = (ansatz := qshard.build_ansatz("uccsd", MOLECULE)).circuit, ansatz.params
TURNED = qshard.CircuitBuilder.from_circuit(CIRCUIT).rz(1e-7, 0).build()
LOADING = {
    "basis": {"basis": "6-31g"},
    "charge": {"charge": 1, "spin": 1, "active_space": (1, 5)},
    "spin": {"spin": 2},
    "unit": {"unit": "bohr"},
    "active_space": {"active_space": (4, 5)},
    "orbitals": {"active_space": None, "orbitals": [0, 2, 3, 4, 5]},
    "frozen": {"atoms": "lih", "active_space": None, "orbitals": [0, 2, 3, 4, 5], "frozen": [1]},
    "avas": {"active_space": None, "avas": ["Li 2s", "H 1s"]},
    "occupied": {"occupied": ([0], [2])},
    "multiplicity": {"multiplicity": 3, "spin": 0},
    "irrep": {"irrep": "E1x"},
}
SYSTEMS = [
    *(lih(**options) for options in LOADING.values()),
    *map(lih, ["Li 0 0 0; H 1.6 0 0", "Li 0 0 1; H 0 0 2.6", "Li 0 0 0; H 0 0 1.600000015"]),
    *map(in_field, [0.0, 1e-8]),
    replace(MOLECULE, electrons=(2, 1), occupied=None),
    replace(MOLECULE, constant=MOLECULE.constant + 1e-8),
    replace(MOLECULE, two_body=MOLECULE.two_body * (1 + 1e-8)),
]
RESOURCES = {
    "cluster": [None],
    "ranks": [2],
    "threads": [2],
    "spares": [1],
    "min_ranks": [2],
    "transport": ["tcp"],
    "layout": [[*range(10)][::-1]],
    "storage": ["full"],
    "priority": [3],
    "spare_memory_gib": [0.5],
    "rounding": ["grid"],
}
OPTIMIZER = {
    "name": "sgd",
    "learning_rate": 0.02,
    "schedule": "inverse",
    "decay_steps": 2,
    "warmup_steps": 2,
    "momentum": 0.5,
    "beta2": 0.5,
    "epsilon": 1e-3,
    "history": 1,
    "perturbation": 0.1,
    "seed": 1,
    "gradient_tolerance": 1.0,
    "energy_tolerance": 1.0,
    "patience": 1,
    "metric_shift": 0.1,
    "metric_tolerance": 0.1,
    "metric_products": 1,
}
LIMITS = {"max_angles": 1, "pool_gradient": 1.0, "pool_gain": 1.0, "batch": 1}
ANSATZ = {
    "name": "adapt",
    "layers": 2,
    "amplitudes": "zero",
    "threshold": 0.02,
    "seed": 1,
    "spin_order": "blocked",
    "pool": "qubit-excitation",
    **LIMITS,
}
PENALTIES = dict.fromkeys(("number", "sz", "spin_squared", "lz"), 0.5)


def one_by_one(fields):
    return [{name: value} for name, value in fields.items()]


OF_RUNS = {"steps": [300], "save_state": ["never"], "on_step": [lambda *_: None], **RESOURCES}
OF_RUNS["warm_start"] = ["other"]
OF_TRAININGS = OF_RUNS | {"optimizer": one_by_one(OPTIMIZER), "penalties": one_by_one(PENALTIES)}
OF_TRAININGS["steps"] = [4]
LOSS = qshard.Loss(MOLECULE, variance=1e-3)
DETERMINANTS = [{"20000": 0.8, "02000": -0.6}]
COMMANDS = {
    "train": (
        {"circuit": CIRCUIT, "hamiltonian": MOLECULE, "params": PARAMS, "steps": 3},
        OF_TRAININGS
        | {"circuit": [TURNED], "hamiltonian": [*SYSTEMS, LOSS], "params": [PARAMS + 1e-8]}
        | {"spin_order": ["blocked"], "determinants": DETERMINANTS, "detach": [True]}
        | {"pool": [["X0 Y2"]], "limits": one_by_one(LIMITS), "start": [(CIRCUIT, PARAMS)]},
    ),
    "solve": (
        {"molecule": MOLECULE, "steps": 3},
        OF_TRAININGS
        | {"molecule": SYSTEMS, "states": [1, 2], "ansatz": one_by_one(ANSATZ), "detach": [True]}
        | {"determinants": DETERMINANTS, "exact": [True], "optimize_orbitals": [True]},
    ),
    "exact": (
        {"system": MOLECULE},
        OF_RUNS
        | {"system": SYSTEMS, "states": [2], "electrons": [(1, 1)], "spin_order": ["blocked"]}
        | {"tolerance": [1e-3], "vectors": [2], "detach": [True]}
        | {"optimize_orbitals": [True], "weights": [[1]]},
    ),
    "simulate": (
        {"circuit": CIRCUIT, "params": PARAMS, "amplitudes": [3, 12], "shots": 50, "seed": 0},
        RESOURCES
        | {"circuit": [TURNED], "params": [PARAMS + 1e-8], "amplitudes": [[6]], "largest": [1]}
        | {"marginals": [[0, 2]], "shots": [500], "seed": [1], "start": [(CIRCUIT, PARAMS)]},
    ),
    "sweep": (
        {"problems": [MOLECULE], "steps": 3},
        OF_TRAININGS
        | {"problems": [[each] for each in SYSTEMS] + [[each, MOLECULE] for each in SYSTEMS[-9:]]}
        | {"circuit": [CIRCUIT], "starts": [2], "ansatz": one_by_one(ANSATZ), "exact": [True]}
        | {"spin_order": ["blocked"], "at_once": [1], "on_point": [lambda _: None]}
        | {"solver": ["exact"], "states": [2], "optimize_orbitals": [True]},
    ),
}


def answers(command, run, keywords):
    """List the numbers that a call returns, and that its run gives afterwards."""
    found, cluster = getattr(qshard, command)(run=run, **keywords), keywords["cluster"]
    if command == "simulate":
        parts = [*found.amplitudes.items(), found.marginals, sum(found.counts.values())]
    else:
        parts = []
        for row in found if command == "sweep" else [found]:
            if command == "sweep" and row.state != "done":
                raise qshard.InputError(row.message)
            read = qshard.analyze(run=getattr(row, "run", run), cluster=cluster)
            parts += [read.energy, read.dipole_au, read.sector.spin_squared]
            parts += [getattr(row, name, None) for name in ("energy", "energies", "exact_energy")]
    return np.concatenate([np.ravel(part) for part in parts if part is not None])


@pytest.fixture(scope="module")
def first(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("first")
    qshard.solve(MOLECULE, run=folder / "other", steps=2, cluster=cluster)
    for command, (usual, _) in COMMANDS.items():
        answers(command, folder / command, usual | {"cluster": cluster})
    return folder


@pytest.mark.parametrize(
    ("command", "name"), [(command, name) for command in COMMANDS for name in COMMANDS[command][1]]
)
def test_a_change_is_refused_or_answered_afresh(cluster, first, tmp_path, command, name):
    usual, changes = COMMANDS[command]
    for place, value in enumerate(changes[name]):
        keywords = usual | {"cluster": cluster}
        keywords[name] = first / value if name == "warm_start" else value
        run = shutil.copytree(first / command, tmp_path / f"again-{place}")
        try:
            again = answers(command, run, keywords)
        except (qshard.InputError, qshard.RefusedError):
            assert name not in ("cluster", "ranks", "threads", "priority", "steps", "on_step")
            continue
        fresh = answers(command, tmp_path / f"fresh-{place}", keywords)
        np.testing.assert_allclose(again, fresh, rtol=0, atol=1e-10, err_msg=f"value {place}")


def test_every_input_and_option_has_a_case():
    def keywords_of(function):
        return set(inspect.signature(function).parameters) - {"run", "resources"}

    for command, (_, changes) in COMMANDS.items():
        assert keywords_of(getattr(qshard, command)) | {*Resources.__annotations__} == {*changes}
    assert keywords_of(qshard.load_molecule) == {*LOADING, "source", "electrons"}
    settings = qshard.OptimizerSettings, qshard.AnsatzSettings, qshard.Penalties, AdaptLimits
    for kind, cases in zip(settings, (OPTIMIZER, ANSATZ, PENALTIES, LIMITS), strict=True):
        assert {*kind.__struct_fields__} == {*cases}


def test_every_field_of_a_problem_is_compared_or_cannot_differ():
    compared = "circuit hamiltonian notes orbital_space space search count conserved penalty"
    compared += " tolerances loss evolution origin weights"
    derived = "adaptation starts unit diagonal level known penalty_weight spin_squared response"
    idle = "observables density_matrices bra is_transition orbitals is_warm measures_leaving"
    idle += " reduced has_variance"
    fields = {*Problem.__struct_fields__, *EigenSearch.__struct_fields__}
    assert fields == {*f"{compared} {derived} {idle}".split()}
