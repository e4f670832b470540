"""Many geometries or starting points in one call: a committed run for each, and one table."""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any, Literal, NamedTuple, Unpack

import numpy as np

from qshard.api.choices import Fields, OptimizerChoice, completed, fields_in
from qshard.api.connection import Connection, Resources, options_of, run_name, started
from qshard.api.exact import exact as exact_states
from qshard.api.exact import load_searched
from qshard.api.inputs import (
    CircuitLike,
    ParamsLike,
    load_circuit,
    load_params,
    read_operator,
)
from qshard.api.molecules import (
    DEFAULT_STEPS,
    AnsatzSettings,
    solve,
    usual_ansatz,
)
from qshard.api.notes import Penalties
from qshard.api.solution import Solution
from qshard.api.sources import load_system
from qshard.api.sweep_labels import Label, labelled
from qshard.api.sweep_processes import Parent, can_fork, in_processes
from qshard.api.sweeping import PointCall, Sweeping, SweepPoint
from qshard.api.training import train
from qshard.arrays import Floats
from qshard.chemistry import AnsatzName, Molecule, SpinLattice, SpinOrder
from qshard.cluster.client.trouble import as_part_of_work
from qshard.cluster.node.resources import usable_cores
from qshard.cluster.protocol.events import Committed, RunStatus
from qshard.cluster.protocol.options import Options, SaveState, check_schedule, whole_number
from qshard.errors import InputError, QshardError
from qshard.model.circuit import Circuit
from qshard.paths import FilePath

_MOST_AT_ONCE = 256
"""Each run that is followed takes a thread and a connection."""
_MOST_STARTS = 100_000
_POINTS_A_PROCESS = 4
"""A process and its private cluster take about as long to start as three points to prepare."""
_MOST_FORKED_QUBITS = 24


class Deferred(NamedTuple):
    """A source that is loaded by the process which runs its point."""

    load: Callable[[], Any]


def sweep(
    problems: Iterable[Any] | Mapping[Any, Any],
    *,
    run: FilePath,
    circuit: CircuitLike | None = None,
    starts: int | Iterable[ParamsLike] | None = None,
    steps: int | None = None,
    solver: Literal["circuit", "exact"] = "circuit",
    states: int | None = None,
    optimize_orbitals: bool | None = None,
    ansatz: AnsatzName | AnsatzSettings | Fields | None = None,
    optimizer: OptimizerChoice = None,
    penalties: Penalties | Fields | None = None,
    spin_order: SpinOrder | None = None,
    warm_start: FilePath | None = None,
    exact: bool | None = None,
    save_state: SaveState | None = None,
    at_once: int | None = None,
    on_step: Callable[[str, Committed], object] | None = None,
    on_point: Callable[[SweepPoint], object] | None = None,
    **resources: Unpack[Resources],
) -> list[SweepPoint]:
    """`solve` each molecule, or `train` a `circuit` on each Hamiltonian, from each of `starts`.

    A mapping's keys label the points. `starts` is a number of random starts, or for a circuit their
    parameters. With `solver="exact"`, each point is a call of `exact` instead. A point that fails
    does not stop the others: its row says why. The same call again resumes every run. The
    callbacks may be called from several threads.

    Many small molecules are prepared and run by forked processes, unless `at_once` is 1.
    """
    check_schedule(steps, save_state)
    sources, name, options = labelled(problems), run_name(run), options_of(resources)
    cluster, settings = resources.get("cluster"), {**resources, "save_state": save_state}
    settings |= {"warm_start": warm_start}
    if solver not in ("circuit", "exact"):
        raise InputError(f"the solver is {solver!r}, and must be circuit or exact")
    of_molecules = {"steps": steps, "states": states, "optimize_orbitals": optimize_orbitals}
    if solver == "exact":
        trains = fields_in(ansatz), fields_in(optimizer), fields_in(penalties), exact
        if any(trains) or not (circuit is None and starts is None):
            raise InputError("exact states take no circuit, ansatz, starts, optimizer or penalties")
        search = partial(exact_states, spin_order=spin_order, **of_molecules)
        tasks_of = partial(_exact_tasks, searching=search)
    elif circuit is None:
        fields = fields_in(ansatz) | ({"spin_order": spin_order} if spin_order else {})
        solving = partial(solve, exact=exact, **of_molecules)
        tasks_of = partial(_molecule_tasks, ansatz=fields, starts=starts, solving=solving)
    elif fields_in(ansatz) or exact or states or optimize_orbitals:
        raise InputError(
            "an ansatz and exact energies are for molecules without a circuit, as are several "
            "states and optimised orbitals"
        )
    else:
        training = partial(_train, steps=steps, spin_order=spin_order)
        own = load_circuit(circuit)
        tasks_of = partial(_circuit_tasks, circuit=own, starts=starts, training=training)
    settings |= {} if solver == "exact" else {"optimizer": optimizer, "penalties": penalties}
    is_standing = bool(cluster.cluster_file if isinstance(cluster, Connection) else cluster)
    most = _usual_at_once(is_standing, options) if at_once is None else at_once
    most, told = whole_number("at-once", most, 1, _MOST_AT_ONCE), dict[str, SweepPoint]()

    def tell(row: SweepPoint) -> None:
        is_news, told[row.point] = row.point not in told, row
        if on_point and is_news:
            on_point(row)

    processes = min(usable_cores(), most, len(sources) // _POINTS_A_PROCESS)
    if circuit is None and processes > 1 and can_fork():
        order: dict[Label, list[str]] = {label: [] for label in sources}

        def work(labels: list[Label], parent: Parent) -> None:
            tasks = tasks_of({label: sources[label] for label in labels})
            steps_to = on_step and (lambda *step: parent.put_nowait(step))
            with started(resources) as (connection, _):
                sweeping = Sweeping(connection, name, settings, steps_to, parent.put_nowait)
                names = sweeping.run_names(tasks)
                _require_independent(tasks, names, is_standing)
                parent.put_nowait([(task.point, task.label) for task in tasks])
                parent.await_the_others()
                sweeping.run_all(tasks, names, most // processes)

        def hear(message: Any) -> None:
            if isinstance(message, SweepPoint):
                tell(message)
            elif isinstance(message, list):
                for point, label in message:
                    order[point].append(label)
            elif on_step:
                on_step(*message)

        if in_processes([[*sources][k::processes] for k in range(processes)], work, hear):
            return [told[label] for labels in order.values() for label in labels]
    tasks = tasks_of(sources)
    with started(resources) as (connection, _):
        sweeping = Sweeping(connection, name, settings, on_step, tell)
        return sweeping.run_all(tasks, sweeping.run_names(tasks), most)


def _require_independent(tasks: list[PointCall], names: list[str], is_standing: bool) -> None:
    """Raise unless these points can run without regard to the other processes' points.

    A point that takes a run of another name could take another's. And private clusters do not know
    of each other's memory.
    """
    is_large = any(task.operator.qubits > _MOST_FORKED_QUBITS for task in tasks)
    if (is_large and not is_standing) or names != [task.label for task in tasks]:
        raise QshardError("the sweep needs one process")


def _exact_tasks(sources: dict[Label, Any], searching: Callable[..., Any]) -> list[PointCall]:
    systems = {label: _loaded(label, load_searched, each) for label, each in sources.items()}
    return [PointCall(label, None, partial(searching, x), x) for label, x in systems.items()]


@as_part_of_work()
def _train(*inputs: Any, run: str, steps: int | None, **settings: Any) -> RunStatus:
    """A run that exists keeps its length."""
    entry = None if steps else settings["cluster"].client.look_up(run)[1]
    stored = entry.activity.total_steps if entry else None
    return train(*inputs, run=run, steps=steps or stored or DEFAULT_STEPS, **settings)


def _molecule_tasks(
    sources: dict[Label, Any], ansatz: Fields, starts: object, solving: Callable[..., Solution]
) -> list[PointCall]:
    molecules = {label: _loaded(label, load_system, each) for label, each in sources.items()}
    if starts is None:
        return [
            PointCall(label, None, partial(solving, m, ansatz=ansatz), m)
            for label, m in molecules.items()
        ]
    if isinstance(starts, Iterable):
        raise InputError("starting parameters need a circuit. qshard ansatz writes a molecule's")
    first = ansatz.get("seed", 0)
    seeds = range(first, first + whole_number("starts", starts, 1, _MOST_STARTS))
    _require_random_start(next(iter(molecules.values())), ansatz)
    return [
        PointCall(
            label, Label(f"seed{seed}"), partial(solving, m, ansatz={**ansatz, "seed": seed}), m
        )
        for label, m in molecules.items()
        for seed in seeds
    ]


def _require_random_start(molecule: Molecule | SpinLattice, ansatz: Fields) -> None:
    usual = {"name": usual_ansatz(molecule)}
    one, other = (completed(AnsatzSettings, {**ansatz, "seed": seed}, usual) for seed in (0, 1))
    if np.array_equal(one.build(molecule).params, other.build(molecule).params):
        raise InputError(
            f"the ansatz {one.name} has no random start. For other starts, write its circuit with "
            "qshard ansatz, and give that as the sweep's circuit"
        )


def _circuit_tasks(
    sources: dict[Label, Any],
    circuit: Circuit,
    starts: int | Iterable[ParamsLike] | None,
    training: Callable[..., RunStatus],
) -> list[PointCall]:
    points: dict[Label | None, Floats | None] = {None: None}
    if isinstance(starts, Iterable):
        points = {n: load_params(each, circuit) for n, each in labelled(starts).items()}
    elif starts is not None:
        count = len(circuit.parameters)
        points = {
            Label(f"seed{seed}"): np.random.default_rng(seed).uniform(-np.pi, np.pi, count)
            for seed in range(whole_number("starts", starts, 1, _MOST_STARTS))
        }
    operators = {label: _loaded(label, read_operator, each) for label, each in sources.items()}
    return [
        PointCall(label, start, partial(training, circuit, operator, params), operator, params)
        for label, operator in operators.items()
        for start, params in points.items()
    ]


def _loaded(label: Label, load: Callable[[Any], Any], source: Any) -> Any:
    """Every input is read before any run starts."""
    try:
        return source.load() if isinstance(source, Deferred) else load(source)
    except InputError as error:
        raise InputError(f"point {label.name}: {error}") from error


def _usual_at_once(is_standing: bool, options: Options) -> int:
    """A standing cluster queues the runs itself. This machine takes one for each core."""
    if is_standing:
        return _MOST_AT_ONCE
    cores = [each if isinstance(each, int) else 1 for each in (options.ranks, options.threads)]
    return min(max(1, usable_cores() // (cores[0] * cores[1])), _MOST_AT_ONCE)
