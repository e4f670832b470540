"""`qshard exact` meets a machine that computes wrongly, and damage that no check can see."""

import time

from faultlab.record import Demand, Fired, Json
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import ENDLESS, compile_kernels
from faultlab.rig.lab import Lab
from qshard.faults import arm

_SETUP = Setup(nodes=6, slots=1, coordinators_work=False)
_LOWEST_ENERGY = -3.0925653195054106
"""Of the chain, by a dense matrix."""
_MORE_THAN_THE_RETRIES = 200


def with_wrong_arithmetic(lab: Lab) -> None:
    """Only a faulty machine can replace a lost one. Later a product goes wrong on a sound one."""
    compile_kernels(lab)
    cluster = Cluster(lab, _SETUP)

    def search(run: str, steps: int = ENDLESS) -> list[object]:
        options = "--ranks", 2, "--min-ranks", 2, "--threads", 1, "--storage", lab.storage
        goal = "--steps", steps, "--save-state", "final" if steps == ENDLESS else "never"
        return ["exact", "hubbard 6 u=4", *options, *goal, "--run", run, "--cluster", cluster.file]

    def ask(command: str, run: str, *options: str) -> list[Json]:
        return lab.ask(command, run, *options, "--cluster", cluster.file)

    def says(run: str, phrase: str) -> bool:
        return any(phrase in notice["message"] for notice in ask("history", run, "--notices"))

    def bits(run: str) -> list[object]:
        return [(row["step"], row["energy"], row["gradient_norm"]) for row in ask("history", run)]

    lab.ask(*search("twin"))
    lab.ask(*search("replaced", 5))
    began = time.time()
    faulty = arm(lab.points, "search.applied", "damage", _MORE_THAN_THE_RETRIES, node="n5")
    cluster.kill("n4")
    client = lab.start(search("replaced"))
    lab.wait_until("the faulty machine fails its proof", lambda: says("replaced", "test vector"))
    lab.observe(1, "it has committed no step", ask("status", "replaced")[0]["step"] == 5)
    cluster.start("n4")
    client.wait()
    lab.observe(8, "the search has its twin's bits", bits("replaced") == bits("twin"))
    lab.recorder.add(Fired("machine-computes-wrongly", began))
    faulty.disarm()

    began, damage = time.time(), arm(lab.points, "search.applied", "damage", step=3)
    lab.ask(*search("damaged", 5))
    lab.ask(*search("damaged"))
    lab.observe(7, "unseen damage is repaired", damage.firings and says("damaged", "repetition"))
    lab.recorder.add(Fired("unseen-damage", began))

    for run in "twin", "replaced", "damaged":
        (status,) = ask("status", run)
        is_right = status["converged"] and abs(status["energy"] - _LOWEST_ENERGY) < 1e-10
        lab.observe(1, f"{run} ends with the lowest energy", is_right)
        lab.run("verify", run, "--cluster", cluster.file, demand=Demand(6))
    cluster.shut_down()
