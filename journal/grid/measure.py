"""Counts what TCP carries in each phase, with a grid and without, and compares the answers.

python -m journal.grid.measure RANKS WORKLOAD...

A workload is a folder with circuit.qasm, params.txt and a Hamiltonian.
"""

import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.limited_links import files_of
from qshard.api.inputs import load_circuit_for, load_point, load_state, read_operator
from qshard.compiler.planner import Planner
from qshard.compiler.rounding import with_grid
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh


def measured(plan, ranks, params):
    """Return the outcome, the bytes by phase, and the processor time of a second step."""
    program = Program(plan, place(plan, ranks))

    def serve(mesh):
        worker, sent, tcp = Worker(program, mesh, 1, Path()), Counter(), mesh.exchanger.tcp
        run = worker._state.run

        def counted(phase, *others, **options):
            before = tcp.wire_bytes
            run(phase, *others, **options)
            sent[phase] += tcp.wire_bytes - before

        worker.handle(Evaluate(params, True))
        worker._state.run, began = counted, time.process_time()
        return worker.handle(Evaluate(params, True)).outcome, sent, time.process_time() - began

    outcomes, sent, seconds = zip(*run_on_mesh(serve, [1] * ranks, deadline_s=3000), strict=True)
    return outcomes[0], sum(sent, Counter()), sum(seconds)


def forecast_bytes(plan, ranks):
    placement = place(plan, ranks)
    traffic = Traffic(placement.ownership)
    return sum(
        8 * placement.ownership.most_doubles * sent.share * sent.volumes.sum()
        for name, placed in placement.in_a_step(plan).items()
        for action in placed.counted_actions
        for sent in traffic.transmissions(action, plan.phases[name])
    )


def main(ranks, *folders):
    for folder in map(Path, folders):
        circuit, operator, _, params, *_ = files_of(folder)
        loaded, values = load_point(load_circuit_for(circuit, operator), params)
        problem, values = load_state(loaded, read_operator(operator), values, None)
        plain = Planner(problem, storage="auto").plan(int(ranks))
        plans = plain, with_grid(plain, problem.hamiltonian)
        (old, whole, old_s), (new, packed, new_s) = (
            measured(plan, int(ranks), values) for plan in plans
        )
        forecasts = [forecast_bytes(plan, int(ranks)) for plan in plans]
        moved = np.abs([new.energy - old.energy, *(new.gradient - old.gradient)]).max()
        phases = ", ".join(f"{name} {whole[name] / packed[name]:.2f}" for name in packed)
        print(
            f"{folder.name}: {whole.total() / 1e6:.0f} to {packed.total() / 1e6:.0f} MB, "
            f"{whole.total() / packed.total():.3f} times fewer ({phases}), "
            f"forecast {forecasts[0] / forecasts[1]:.3f}; processor {old_s:.1f} to {new_s:.1f} s; "
            f"moved by {moved:.1e}, bound {new.rounding_bound:.1e}",
            flush=True,
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
