"""Which phase is charged when one of four ranks ends H psi 4 s late? Run it from a checkout."""

import time

from qshard.compiler.planner import make_plan
from qshard.rank.requests import Evaluate
from qshard.rank.state import LocalState
from tests.support.clusters import small_problem
from tests.support.ranks import run_ranks

run = LocalState.run


def run_late(self, phase, *arguments):
    with self.stopwatch.timing("hamiltonian"):
        time.sleep(4 * (phase == "backward" and self.mesh.rank == 3))
    run(self, phase, *arguments)


LocalState.run = run_late
problem, params = small_problem()
requests = [Evaluate(params, gradient=True)] * 2
for reports in run_ranks(make_plan(problem, 4), 4, requests, transport="tcp"):
    phases = "hamiltonian", "backward", "exchange"
    print({name: round(sum(each.seconds[name] for each in reports) / 4, 2) for name in phases})
