"""The runs that releases stored, and how to read a run without qshard's own readers.

Release 0.1.0 (efa06bf) wrote format 1, release 0.2.0 (d89085f) format 2, and 4f6ec22 format 3.
Formats 4 to 7 were stored by the last commits that changed their folders' runs.
"""

import hashlib
import io
import json
import os
from contextlib import redirect_stdout
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import msgspec
import numpy as np

import qshard
from qshard import Connection
from qshard.arithmetic.planner_version import PLANNER_VERSION
from qshard.cli.output import print_json
from qshard.cluster.protocol.events import Notice
from qshard.model.expression import linear_form
from tests.support.clusters import steps_in
from tests.support.commands import qshard_json

FOLDERS = {number: Path(__file__).parent / f"format-{number}" for number in range(1, 8)}
REPLANNED_FILE = FOLDERS[4] / "replanned.json"
"""Each growing run's generators, energies and digests, once release 0.3.0 had replanned it.
Where today's planner makes other steps, the `later_digests` are its own."""
ENVELOPE_BYTES = 40


@dataclass(frozen=True)
class Training:
    """`command` is run among its format's inputs. It went to `stored_steps`, and on to `steps`."""

    command: str
    ranks: int
    stored_steps: int = 2
    steps: int = 5
    format: int = 1
    forced: str = ""
    """Names what was planned as for a large state, in `forcing/sitecustomize.py`."""


def _train(circuit, hamiltonian, options):
    return f"train {circuit}.qasm {hamiltonian} --params {circuit}.params {options}"


TRAININGS = {
    "real-adam": Training(
        _train("real", "real.txt", "--schedule cosine --warmup-steps 3 --decay-steps 80"),
        ranks=4,
        stored_steps=66,
        steps=70,
    ),
    "complex-sgd": Training(
        _train(
            "complex",
            "complex.txt",
            "--optimizer sgd --momentum 0.5 --schedule inverse --save-state 1 "
            "--layout 3,1,4,0,5,9,2,6,8,7",
        ),
        ranks=3,
    ),
    "streamed-spsa": Training(
        _train("streamed", "streamed.txt", "--optimizer spsa --seed 5 --schedule exponential"),
        ranks=4,
        stored_steps=5,
        steps=10,
    ),
    "streamed-lbfgs": Training(
        _train("streamed", "streamed.txt", "--optimizer lbfgs --learning-rate 9 --history 3"),
        ranks=4,
        stored_steps=10,
        steps=16,
    ),
    "sector-electrons": Training(
        _train("sector", "seven.fcidump", "--spin-penalty 0.25 --save-state never"), ranks=2
    ),
    "complex-electrons": Training(
        _train("complex-14", "seven.fcidump", "--spin-order blocked --save-state never"), ranks=1
    ),
    "parity-basis": Training(_train("real-14", "parity.txt", "--save-state never"), ranks=2),
    "fixed-lanes": Training(
        _train("real-22", "eleven.fcidump", "--save-state never"), ranks=2, stored_steps=1, steps=3
    ),
    "solve-lih": Training("solve lih", ranks=2, stored_steps=3, steps=6),
}


def _second(command, ranks, stored_steps=2, steps=5):
    return Training(command, ranks, stored_steps, steps, format=2)


def _first(name):
    return f"../../format-1/inputs/{name}"


_SECTOR, _NEVER = "--storage sector", "--save-state never"
TRAININGS |= {
    "sector-adam": _second(
        _train("real-14", _first("seven.fcidump"), f"{_SECTOR} --save-state 1"), 4, 66, 70
    ),
    "sector-blocks": _second(
        _train("real-22", _first("eleven.fcidump"), f"{_SECTOR} {_NEVER}"), 4, 1, 3
    ),
    "sector-phases": _second(
        _train("complex-16", "complex-16.txt.gz", f"{_SECTOR} --optimizer sgd --momentum 0.5"), 2
    ),
    "sector-pairs": _second(
        _train("dilute-16", "dilute-16.txt.gz", f"{_SECTOR} --optimizer lbfgs"), 2, 6, 12
    ),
    "sector-total": _second(
        _train("total-12", "total-12.txt.gz", f"{_SECTOR} --optimizer lbfgs --history 3"), 3, 5, 9
    ),
    "sector-paulis": _second(
        _train("ancilla-13", "paulis-13.txt.gz", f"{_SECTOR} --optimizer spsa --seed 2"), 4, 5, 10
    ),
    "sector-layout": _second(
        _train(
            _first("sector"),
            _first("seven.fcidump"),
            f"{_SECTOR} --spin-penalty 0.25 --layout 13,2,5,0,7,9,4,1,11,3,6,12,8,10",
        ),
        8,
    ),
    "full-complex": _second(_train(_first("complex"), _first("complex.txt"), "--save-state 1"), 3),
    "full-streamed": _second(
        _train(_first("streamed"), _first("streamed.txt"), "--optimizer lbfgs"), 4, 7, 12
    ),
    "full-complex-integrals": _second(_train(_first("complex-14"), "complex-14.txt.gz", _NEVER), 2),
    "full-parity-basis": _second(_train(_first("real-14"), _first("parity.txt"), _NEVER), 2),
    "full-wide": _second(_train(_first("real-22"), _first("eleven.fcidump"), _NEVER), 2, 1, 3),
    "solve-uccsd": _second("solve lih --ansatz uccsd", 2, 3, 6),
    "solve-lucj": _second("solve lih --ansatz lucj", 2, 3, 6),
    "adapt-densities": _second("solve h2o --ansatz adapt", 2, 9, 24),
    "adapt-sector-sweep": _second("solve lih --ansatz adapt --pool qubit-excitation", 2, 6, 18),
    "adapt-full": _second("solve lih --ansatz adapt --pool pauli", 2, 6, 18),
}
_IRREP, _START = "--storage irrep", "--determinants"
TRAININGS |= {
    name: Training(command, *numbers, format=3)
    for name, command, *numbers in [
        ("irrep-real", _train("cr2-20", "cr2-20.fcidump", f"{_IRREP} --save-state 1"), 4),
        ("irrep-complex", _train("ozone-16", "ozone-16.fcidump", f"{_IRREP} --optimizer sgd"), 8),
        ("adapt-irrep", f"solve h2o --ansatz adapt {_IRREP}", 2, 9, 16),
        ("tapered", _train("ising-12", "ising-12.txt", _IRREP), 3),
        (
            "start-sector",
            _train(_first("sector"), _first("seven.fcidump"), f"{_SECTOR} {_START} seven.txt"),
            2,
        ),
        ("adapt-start", f"solve lih --ansatz adapt {_SECTOR} {_START} lih.txt", 2, 6, 18),
    ]
}


def _third(name):
    return f"../../format-3/inputs/{name}"


TRAININGS |= {
    name: Training(command, *numbers, format=4)
    for name, command, *numbers in [
        ("drift-sector", _train("near", "chain.txt", "--optimizer lbfgs --save-state 1"), 2),
        ("strict-full", _train("far", "chain.txt", "--optimizer sgd"), 2),
        (
            "tapered-spsa",
            _train(_third("ising-12"), _third("ising-12.txt"), f"{_IRREP} --optimizer spsa"),
            3,
            4,
            7,
        ),
        ("adapt-settling", "solve lih --ansatz adapt", 2, 14, 18),
        (
            "adapt-irrep-start",
            f"solve lih --ansatz adapt {_IRREP} {_START} paired.txt",
            2,
            6,
            12,
        ),
    ]
}


def _fifth(command, ranks=2, stored_steps=2, steps=4, forced=""):
    return Training(command, ranks, stored_steps, steps, 5, forced)


_SEVEN, _CONSERVING = _first("seven.fcidump"), "../../format-2/inputs/real-14"
TRAININGS |= {
    "rotated-sector": _fifth(_train("layers-16", "eight.fcidump", _SECTOR), forced="rotated"),
    "rotated-full": _fifth(_train(_first("real-14"), _SEVEN, _NEVER), forced="rotated"),
    "strips": _fifth(_train("doubles-16", "eight.fcidump", _SECTOR), 4, forced="strips"),
    "late-terms": _fifth(f"solve nine.fcidump --ansatz lucj --no-exact {_NEVER}", 4),
    "half": _fifth("solve h2o --ansatz uccsd --storage half"),
    "states-orbitals": _fifth(
        "solve h2o --active-space 6,5 --ansatz uccsd --states 2 --optimize-orbitals --no-exact"
    ),
    "adapt-inserting": _fifth("solve h2o --ansatz adapt", 2, 9, 16, "estimates"),
}
TRAININGS |= {
    name: Training(f"solve {command}", 2, 2, 4, format=6)
    for name, command in [
        ("adam-from-zero", "h2o --ansatz uccsd --start zero --optimizer adam --storage sector"),
        ("relaxed-water", "h2o --active-space 6,5 --ansatz uccsd --optimize-orbitals --no-exact"),
    ]
}
_FIFTH = "../../format-5/inputs/"
TRAININGS["strips-borrowing"] = Training(
    _train(_FIFTH + "doubles-16", _FIFTH + "eight.fcidump", _SECTOR), 4, 2, 4, 6, "strips"
)
_GRID = "--rounding grid"
_LOSS = "--variance 0.25 --energy-weight 0.5 --fidelity 2:../../format-2/runs/sector-adam"
_NATURAL = "--optimizer natural --metric-shift 0.1 --metric-tolerance 1e-13 --metric-products 40"
_EVEN, _SPARE = f"--storage even {_GRID}", "--spare-memory-gib 0.01"


def _seventh(command, forced="", ranks=2, stored_steps=2, steps=4):
    return Training(command, ranks, stored_steps, steps, 7, forced)


TRAININGS |= {
    "loss-natural": _seventh(_train(_first("sector"), _SEVEN, f"{_LOSS} {_NATURAL} {_NEVER}")),
    "lent-grid": _seventh(
        _train("ladder-14", _SEVEN, f"{_GRID} {_SPARE} {_NEVER}"), "lent grid", 4
    ),
    "even-grid": _seventh(f"solve h2o --ansatz uccsd {_EVEN}", "rotated direct grid"),
    "product-shears": _seventh(f"solve h2o --ansatz lucj {_SECTOR} {_GRID}", "product grid"),
    "adapt-even": _seventh(
        f"solve {_SEVEN} --no-exact --ansatz adapt {_EVEN}", "rotated grid", 2, 3, 5
    ),
}
ADAPTIVE = [name for name in TRAININGS if name.startswith("adapt")]

_WATER = "water.xyz --basis 6-31g --active-space 8,8"
_UNEVEN_WATER = "O,0,0,0;H,0,0.757,0.587;H,0,-0.757002,0.587 --basis 6-31g --active-space 8,8"
SEARCHES = {
    "exact-davidson": _fifth(f"exact {_WATER} --irrep A1 {_IRREP} --states 2 --vectors 8", 2, 45),
    "exact-lanczos": _fifth(f"exact {_WATER} --vectors 2 --save-state 1000", 2, 100),
    "exact-known": _fifth("exact lih --states 2", 1, 1),
    "exact-warm": _fifth("exact eight.fcidump --vectors 4 --warm-start ../runs/rotated-sector", 1),
    "exact-bounded": Training(f"exact ../../format-5/inputs/{_WATER} --vectors 4", 2, 3, format=6),
    "exact-unsaved": Training(
        f"exact {_UNEVEN_WATER} --irrep A1 --vectors 4 --save-state never", 2, 3, format=6
    ),
    "exact-orbitals": Training(
        "exact h2o --active-space 6,5 --optimize-orbitals --states 2 --weights 0.75,0.25",
        ranks=2,
        stored_steps=85,
        format=7,
    ),
}
"""Each was stopped at its `stored_steps`, and went on to its end."""

RETIRED = "sector-electrons", "solve-lih", "strips"
"""Their plans have passes that no kernel runs any more."""

SIMULATE = {
    1: "simulate deep.qasm --params deep.params --amplitudes 0,1,77,511 --shots 40 --seed 3",
    2: f"simulate long-12.qasm --params long-12.params {_SECTOR} --amplitudes 63,1386,4032 "
    "--shots 40 --seed 3",
    3: f"simulate flipped-12.qasm --params ../../format-2/inputs/long-12.params {_SECTOR} "
    "--amplitudes 0,1365,4095 --shots 40 --seed 3",
    4: f"simulate {_first('deep.qasm')} --params {_first('deep.params')} --amplitudes 0,77,511 "
    "--shots 40 --seed 3",
    5: f"simulate {_first('deep.qasm')} --params {_first('deep.params')} --amplitudes 1,76,510 "
    "--shots 40 --seed 4",
    6: f"simulate {_first('deep.qasm')} --params halved.params --amplitudes 2,75,509 "
    "--shots 40 --seed 5",
    7: "simulate phases-9.qasm --params phases-9.params --amplitudes 3,74,508 --shots 40 --seed 6",
}
SIMULATIONS = {
    "simulation-finished": 1,
    "simulation-interrupted": 1,
    "sector-simulation-finished": 2,
    "sector-simulation-interrupted": 2,
    "flipped-simulation-finished": 3,
    "flipped-simulation-interrupted": 3,
    "deep-simulation-finished": 4,
    "deep-simulation-interrupted": 4,
    "staged-simulation-finished": 5,
    "staged-simulation-interrupted": 5,
    "proved-simulation-finished": 6,
    "proved-simulation-interrupted": 6,
    "merged-simulation-finished": 7,
    "merged-simulation-interrupted": 7,
}
"""With their formats."""


def stored_runs(*formats):
    """By name. No name is in two formats."""
    return {
        run.name: run
        for number in formats or FOLDERS
        for run in sorted((FOLDERS[number] / "runs").iterdir())
    }


def inputs(number):
    return FOLDERS[number] / "inputs"


def train(name, *options, **settings):
    """With the command that began the run."""
    training = (TRAININGS | SEARCHES)[name]
    command = *training.command.split(), *options, "--threads", 1
    return qshard_json(*command, cwd=inputs(training.format), **settings)


def forcing(name):
    """Return the variables with which all processes treat a small state as a large one."""
    folders = Path(__file__).with_name("forcing"), Path(__file__).parents[2]
    paths = [*map(str, folders), *filter(None, [os.environ.get("PYTHONPATH")])]
    return {"PYTHONPATH": os.pathsep.join(paths), "FORCED": name} if name else {}


def train_in_python(run, steps):
    """With the gates that no OpenQASM file can hold."""
    builder = qshard.CircuitBuilder(7)
    a, b = builder.parameter("a"), builder.parameter("b")
    for qubit in range(7):
        builder.ry(a + qubit * b, qubit)
    matrix = [[0.6, 0, 0, 0.8j], [0, 0, 1, 0], [0, 1j, 0, 0], [0.8j, 0, 0, 0.6]]
    builder.add("unitary", [5, 1], matrix=matrix, controls={3: 0})
    builder.add("pauli_rotation", [0, 6, 2], [(a * a + 1) ** 0.5], paulis="XYZ", inverse=True)
    hamiltonian = qshard.PauliSum.from_terms([(0.5, "X0 Z5"), (-1.5, "Y1 X6"), (0.25, "Z2")])
    qshard.train(builder.build(), hamiltonian, [0.4, -0.7], run=run, steps=steps, ranks=2)


def read_by_commands(*run):
    (status,) = qshard_json("status", *run)
    return status, qshard_json("history", *run)


def read_in_process(folder):
    """Return what `read_by_commands` would, without starting Python twice."""
    with Connection() as connection:
        status, events = (
            connection.client.status(str(folder)),
            connection.client.history(str(folder)),
        )
    with redirect_stdout(io.StringIO()) as printed:
        print_json([status, steps_in(events)])
    return json.loads(printed.getvalue())


def notice_kinds(folder):
    with Connection() as connection:
        events = connection.client.history(str(folder))
    return {event.kind for event in events if isinstance(event, Notice)}


def outcome(*run, read=read_by_commands):
    """Everything about a training run that must keep its bits. JSON's floats read back exactly."""
    status, rows = read(*run)
    manifest = status["manifest"]
    return {
        "history": [
            [row["step"], row["energy"], row["gradient_norm"], row["accepted"]] for row in rows
        ],
        "energy": status["energy"],
        "params": status["params"],
        "converged": status["converged"],
        "settings": status["optimizer"],
        "optimizer": manifest["optimizer"],
        "result": _without_a_zero_bound(manifest["result"]),
        "best": _without_a_zero_bound(manifest["best"]),
    }


def _without_a_zero_bound(point):
    """A release that never rounded stored none."""
    return {key: value for key, value in point.items() if (key, value) != ("rounding_bound", 0)}


def finish_search(run, ranks):
    qshard_json("resume", run, "--steps", 1000, "--ranks", ranks, "--threads", 1)


def search_outcome(run):
    """Return what must keep its bits in a run of `exact`, from the solver's own record."""
    latest = msgspec.msgpack.decode(newest_entry(run)["data"])["latest"]
    return {
        "history": [[row["step"], row["energy"]] for row in read_in_process(run)[1]],
        "roots": latest["roots"],
        "digests": sorted(latest["digests"].values()),
        "is_finished": latest["is_finished"],
    }


@cache
def expected():
    """What the release found. A training has its outcome as "stored", and as "resumed"."""
    files = (folder / "expected.json" for folder in FOLDERS.values())
    return {name: each for file in files for name, each in json.loads(file.read_text()).items()}


def assert_as_expected(name, moment, *run, read=read_by_commands):
    """Compares text, in which 0.0 and -0.0 differ. A later release may have more settings."""
    found, wanted = outcome(*run, read=read), expected()[name][moment]
    found["settings"] = {key: found["settings"][key] for key in wanted["settings"]}
    for key, value in wanted.items():
        texts = [json.dumps(each, sort_keys=True) for each in (found[key], value)]
        assert texts[0] == texts[1], f"{key} of {name}: {texts[0]} instead of {texts[1]}"


def assert_as_replanned(name, found, has_former_steps=False):
    """Check for the energies that release 0.3.0 got after the same `resume --replan`, and the bits.

    The energies are checked to rounding first. If only the digests fail, see whether the planner
    now plans this small run differently, which it may. On the long runs of `growing`, the optimizer
    amplifies a change of rounding to 1e-7 by step 30.
    """
    stored = expected()[name]["stored"]["history"]
    assert json.dumps(found["history"][: len(stored)]) == json.dumps(stored)
    energies = [energy for _, energy, *_ in found["history"]]
    released = json.loads(REPLANNED_FILE.read_text())[name]
    wanted = released["energies"]
    close = len(wanted) if name in TRAININGS else 12
    np.testing.assert_allclose(energies[:close], wanted[:close], rtol=0, atol=1e-10)
    np.testing.assert_allclose(energies, wanted, rtol=0, atol=1e-5)
    later = {} if has_former_steps else released.get("later_digests", {})
    for key, digest in (released["digests"] | later).items():
        text = json.dumps(found[key], sort_keys=True)
        assert hashlib.sha256(text.encode()).hexdigest()[:16] == digest, f"{key} of {name}: {text}"


def assert_grown_as_released(name, run):
    """Check the outcome, and that the circuit has the generators and order of release 0.3.0."""
    assert_as_replanned(name, outcome(run, read=read_in_process))
    chosen, wanted = _chosen(run), json.loads(REPLANNED_FILE.read_text())[name]["chosen"]
    assert chosen == wanted
    circuit, _ = qshard.trained_circuit(run)
    start_gates = len(stored_object(run, "problem")["circuit"]["gates"])
    atoms = (atom for gate in circuit.gates[start_gates:] for atom in linear_form(*gate.angles)[1])
    numbers = [atom.index for atom in atoms]
    assert len(set(numbers)) == len(chosen)
    assert (numbers == sorted(numbers)) == (name != "adapt-inserting"), "the others append"


def _chosen(run):
    return np.frombuffer(newest_entry(run)["growth"]["chosen"][-1], "<i8").tolist()


def simulation_key(number):
    prefixes = "", "sector-", "flipped-", "deep-", "staged-", "proved-", "merged-"
    return f"{prefixes[number - 1]}simulation"


def simulation_outcome(number, run, ranks):
    options = "--run", run, "--ranks", ranks, "--threads", 1
    (result,) = qshard_json(*SIMULATE[number].split(), *options, cwd=inputs(number))
    digests = newest_entry(run)["saved"]["state"]["digests"]
    return {
        "amplitudes": result["amplitudes"],
        "counts": result["counts"],
        "digest": sum(memoryview(digests).cast("Q")) % 2**64,
    }


def read_body(path):
    return msgspec.msgpack.decode(path.read_bytes()[ENVELOPE_BYTES:])


def write_body(path, name, value):
    header, body = b"qshard\x00\x01", msgspec.msgpack.encode(value)
    path.write_bytes(header + hashlib.sha256(header + f"{name}\n".encode() + body).digest() + body)


def own_folder(run):
    """With the run's log and objects. Since format 3 the name's log points to it."""
    value = _newest_value(run)
    return run / f"run-{value[0]}" if isinstance(value, list) else run


def newest_entry(run):
    return _newest_value(own_folder(run))


def _newest_value(folder):
    return read_body(max((folder / "log").glob("?" * 12)))["value"]


def stored_object(run, name):
    """The run's "problem" or "plan"."""
    return read_body(own_folder(run) / "objects" / newest_entry(run)["spec"][name])


_OPTIONAL_FIELDS = "imaginary", "free", "unflipped", "order_after", "parities", "on_rows"


def plan_features(plan):
    """Names the kinds of passes, steps and modes in a decoded plan."""
    numbers = "real" if plan["shape"]["real"] else "complex"
    found = {"start layout"} if plan["start_layout"] else set()
    if plan["phases"].get("basis", {}).get("passes"):
        found.add("basis change")
    found |= {"start"} if plan.get("start") else set()
    found |= {field for field in ("drift", "strict") if plan.get(field)}
    found |= {"flipped"} if plan["shape"].get("flipped") else set()
    if plan.get("combinations"):
        found.add("angle combinations")
    for name, phase in plan["phases"].items():
        if name == "pool":
            found |= {f"{each['type']} for a pool" for each in phase["passes"]}
        for each in phase["passes"]:
            kind = each["type"]
            found |= {f"{kind} in {phase['kind']}", f"{numbers} {kind}"}
            found |= {f"{step[0]} in {phase['kind']}" for step in each.get("steps", ())}
            if kind == "PauliPass" and each["partner"]:
                found.add("streamed PauliPass")
            if kind == "ElectronPass":
                found.add("fixed lanes" if each["lowest"] else "packed lanes")
                found.add("one spin" if each["one_spin"] else "two spins")
                found.add("electrons in a sector" if each["charges"] else "electrons anywhere")
            found |= {f"{kind} with {field}" for field in _OPTIONAL_FIELDS if each.get(field)}
            found |= {f"{turn[0]} in a sector" for turn in each.get("rotations", ())}
    return found


def needs_new_planner(name):
    """Say whether the stored run may grow, and was planned by another planner than today's."""
    run = stored_runs()[name]
    growth = newest_entry(run).get("growth")
    if not growth or growth["is_last"]:
        return False
    return stored_object(run, "plan").get("planner_version", 1) != PLANNER_VERSION


def credit_to_this_planner(run):
    """Rewrite a copy of a stored run so that its plan seems to be made by today's planner."""
    plan, folder = (
        stored_object(run, "plan") | {"planner_version": PLANNER_VERSION},
        own_folder(run),
    )
    name = hashlib.sha256(msgspec.msgpack.encode(plan)).hexdigest()
    write_body(folder / "objects" / name, name, plan)
    newest = max((folder / "log").glob("?" * 12))
    body = read_body(newest)
    body["value"]["spec"]["plan"] = name
    write_body(newest, int(newest.name), body)
