"""Every process is killed, and the same command is run again."""

import signal
from dataclasses import replace
from random import Random

from faultlab.faults.scene import Scene
from faultlab.record import Demand, Fired
from faultlab.rig.jobs import ENDLESS, Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.processors import older_cpu
from faultlab.rig.sandbox import send
from qshard.model import reference

_STARTING_S = 4.0
_LINE_SEARCH_STEPS = 40
_BEFORE_THE_FIRST_COMMIT = ("run.creating", "epoch.after", "commit.before")


def at_random_moments(lab: Lab, circuit: str, optimizer: str = "adam", seed: int = 0) -> None:
    """It is planned on the older CPU and its reference run on this one. The plans must agree."""
    rng, job = Random(seed), Job(str(lab.folder / "run"), circuit, optimizer)
    compile_kernels(lab)
    compile_kernels(lab, older_cpu())
    for point in _BEFORE_THE_FIRST_COMMIT:
        kill_all_at(lab, job, point, env=older_cpu())
    for variant, env in variants_of(job):
        trainer = variant.train(lab, env=env)
        lab.await_steps(rng.randint(1, 20))
        lab.sleep(rng.uniform(0, 0.05))
        _kill_all(lab, "kill-all-in-a-step", trainer.started.time)
    trainer = job.train(lab)
    lab.sleep(rng.uniform(0, _STARTING_S))
    _kill_all(lab, "kill-all-while-starting", trainer.started.time)
    kill_all_at(lab, job, "shard.writing")
    job.finish(lab)


def in_line_searches(lab: Lab, circuit: str, seed: int = 0) -> None:
    """Each time just after a rejected trial was committed. The long first step makes some."""
    job = Job(str(lab.folder / "run"), circuit, "lbfgs", learning_rate=30.0)
    compile_kernels(lab)
    compile_kernels(lab, older_cpu())
    history = job.reference_run(lab, _LINE_SEARCH_STEPS).steps[:-1]
    rejected = [row["step"] for row in history if not row["accepted"]]
    lab.observe(8, f"the line search rejects some trials ({rejected})", rejected)
    others = [row["step"] for row in history if row["accepted"]]
    variants = variants_of(job)
    moments = [*rejected, *Random(seed).sample(others, len(variants))][: len(variants)]
    for step, (variant, env) in zip(sorted(moments), variants, strict=True):
        kill_all_at(lab, variant, "commit.after", _LINE_SEARCH_STEPS, env, step=step)
    job.train(lab, _LINE_SEARCH_STEPS).wait()
    job.conclude(lab, _LINE_SEARCH_STEPS)


def in_a_simulation(lab: Lab) -> None:
    """`simulate --run` is killed after a stage was saved, and while the next is written."""
    compile_kernels(lab)
    problem, job = lab.workload("complex"), Job(str(lab.folder / "run"))
    circuit, _, *params = problem.files(lab.folder)
    indices = range(0, 1 << problem.circuit.qubits, 97)
    asked = "--amplitudes", ",".join(map(str, indices))
    command = "simulate", circuit, *params, *asked, "--storage", lab.storage
    scene = Scene(lab, Random(0), lambda: job, lab.folder)
    with scene.armed("shard.writing", "pause") as writing:
        client = lab.start([*command, "--ranks", 8, "--run", job.run])
    with scene.armed("ledger.written", "pause"):
        scene.wake(lab.sandbox.process(writing.firings[0].pid))
    _kill_all(lab, "kill-all-after-a-stage", client.started.time)
    with scene.armed("shard.writing", "pause"):
        client = lab.start([*command, "--ranks", 4, "--run", job.run])
    _kill_all(lab, "kill-all-writing-a-stage", client.started.time)
    (found,) = lab.ask(*command, "--ranks", 3, "--run", job.run)
    (reference_run,) = lab.ask(*command, "--ranks", 8, "--run", lab.folder / "reference_run")
    wanted = reference.state(problem.circuit, problem.params(0))
    error = max(abs(complex(*found["amplitudes"][str(k)]) - wanted[k]) for k in indices)
    lab.observe(1, f"the amplitudes are {error:.0e} from the reference", error <= 1e-10)
    lab.observe(
        8, "they have the reference run's bits", found["amplitudes"] == reference_run["amplitudes"]
    )
    lab.run("verify", job.run, demand=Demand(6))


def two_commands(lab: Lab, point: str, longer_s: float = 0) -> None:
    """The second is refused while the first lives, and takes over while that is frozen.

    Then the first wakes in the middle of its commit, so that two coordinators have one run.
    `longer_s` keeps it frozen until its own connections have timed out.
    """
    job = Job(str(lab.folder / "run"))
    compile_kernels(lab)
    first = job.train(lab, demand=Demand(9, excuses=("another coordinator",)))
    lab.await_steps()
    job.train(lab, demand=Demand(9, 2, ("another command is working",))).wait()
    Scene(lab, Random(0), lambda: job, lab.folder).trip(point, "pause")
    send(signal.SIGSTOP, frozen := lab.sandbox.processes())
    second = job.train(lab, demand=first.started.demand)
    lab.await_steps()
    lab.sleep(longer_s)
    told = len(first.output) + 3
    send(signal.SIGCONT, frozen)
    lab.wait_until("the first acts", lambda: first.ended.is_set() or len(first.output) > told)
    lab.await_steps()
    _kill_all(lab, "two-commands", second.started.time)
    job.finish(lab)


def late_commit(lab: Lab) -> None:
    """As `two_commands`, but the first one's commit meets a rival that stands still.

    Its client wakes last, so that it hears of the outcome however long it was frozen.
    """
    job = Job(str(lab.folder / "run"))
    scene = Scene(lab, Random(0), lambda: job, lab.folder)
    compile_kernels(lab)
    first = job.train(lab, demand=Demand(9, excuses=("another coordinator",)))
    lab.await_steps()
    scene.trip("commit.before", "pause")
    send(signal.SIGSTOP, frozen := lab.sandbox.processes())
    second = job.train(lab, demand=first.started.demand)
    lab.await_steps()
    send(signal.SIGSTOP, rival := [each for each in lab.sandbox.processes() if each not in frozen])
    told = len(first.output) + 3
    with scene.armed("ledger.placing", "damage"):  # The point ignores that action.
        send(signal.SIGCONT, [each for each in frozen if each.pid != first.process.pid])
    send(signal.SIGCONT, frozen)
    lab.wait_until("the first acts", lambda: first.ended.is_set() or len(first.output) > told)
    send(signal.SIGCONT, rival)
    lab.await_steps()
    _kill_all(lab, "two-commands", second.started.time)
    job.finish(lab)


def variants_of(job: Job) -> list[tuple[Job, dict[str, str]]]:
    return [
        (job, {}),
        (replace(job, threads=3), {}),
        (replace(job, ranks=1, threads=2), {}),
        (replace(job, ranks=3, transport="tcp"), older_cpu()),
        (replace(job, ranks=8), {}),
        (job, older_cpu()),
    ]


def kill_all_at(
    lab: Lab,
    job: Job,
    point: str,
    steps: int = ENDLESS,
    env: dict[str, str] | None = None,
    **conditions: int,
) -> None:
    with Scene(lab, Random(0), lambda: job, lab.folder).armed(point, "pause", 1, **conditions):
        trainer = job.train(lab, steps, env=env)
    _kill_all(lab, f"kill-all-at-{point}", trainer.started.time)


def _kill_all(lab: Lab, name: str, began: float) -> None:
    lab.observe(7, f"there is something to kill for {name}", lab.sandbox.processes())
    lab.kill_all()
    for command in lab.commands:
        command.wait()
    lab.recorder.add(Fired(name, began))
