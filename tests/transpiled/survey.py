"""Which transpiled circuits keep their sector: python -m tests.transpiled.survey 0:200 317

Each line has the stored amplitudes over the sector's, and the operations over the plain circuit's.
"leaks" means that Qiskit's own state has left the sector, since it approximated a block.
"""

import argparse
import logging
import os
import statistics
import warnings
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from multiprocessing import get_context
from pathlib import Path

import qshard
from tests.transpiled import judge, leaks
from tests.transpiled.corpus import Recipe, recipe_for, sample_for
from tests.transpiled.families import FAMILIES

MOST_SIMULATED_QUBITS = 16
connection = cache(qshard.Connection)


def outcome(recipe, options, families):
    """A word, the verdict, and the rest of the line."""
    warnings.simplefilter("ignore")
    logging.getLogger("qshard").setLevel(logging.ERROR)
    sample = sample_for(recipe, families)
    values = judge.values_for(sample)
    if options.leak:
        sample = sample._replace(recipe=recipe._replace(text="memory"))  # Text rounds tiny angles.
        fault = leaks.SMALL_LEAKS[recipe.seed % len(leaks.SMALL_LEAKS)]
        sample, _, values, _ = leaks.spoiled(sample, fault, options.leak)
    circuit = sample.circuit()
    if options.save:
        (options.save / f"{recipe.seed}.qasm").write_text(qshard.write_qasm(circuit))
    is_small = sample.transpiled.num_qubits <= MOST_SIMULATED_QUBITS
    state = judge.state_of(sample, values) if is_small else None
    verdict = judge.verdict_on(sample, circuit, state)
    errors = {"dropped": verdict.dropped}
    if options.values:
        errors |= judge.errors_of(sample, circuit, values, state, cluster=connection(), threads=1)
    wrong = [f"{name} {error:.0e}" for name, error in errors.items() if not error < judge.TOLERANCE]
    word = "leaks" if verdict.leak >= judge.EXACT else "kept" if verdict.kept else "lost"
    text = (
        f"size x{verdict.size_ratio:.1f} operations x{verdict.operations_ratio:.2f} "
        f"{'complex ' * verdict.lost_realness}leak {verdict.leak:.0e} "
        f"{len(circuit.gates)} gates {verdict.seconds:.2f} s"
    )
    return "WRONG" if wrong else word, verdict, " ".join([text, *wrong])


def guarded(recipe, **rest):
    try:
        return outcome(recipe, **rest)
    except Exception as error:
        return "ERROR", None, f"{type(error).__name__}: {str(error)[:200]}"


def share(words):
    return f"{words.count('kept')}/{len(words) - words.count('leaks')}"


def summarise(recipes, outcomes):
    words = [word for word, *_ in outcomes]
    for field in Recipe._fields[1:]:
        groups = defaultdict(list)
        for recipe, word in zip(recipes, words, strict=True):
            groups[getattr(recipe, field)].append(word)
        print(f"{field}:", "  ".join(f"{key} {share(groups[key])}" for key in sorted(groups)))
    if kept := [verdict for word, verdict, _ in outcomes if word == "kept"]:
        ratios = [each.operations_ratio for each in kept]
        print(
            f"of those kept: operations x{statistics.median(ratios):.2f} in the median, "
            f"{sum(ratio > 2 for ratio in ratios)} over x2, worst x{max(ratios):.1f}; "
            f"{sum(each.lost_realness for each in kept)} no longer real"
        )
    others = ", ".join(f"{word} {words.count(word)}" for word in ("leaks", "WRONG", "ERROR"))
    conserving = max(1, len(words) - words.count("leaks"))
    print(f"kept {share(words)} = {words.count('kept') / conserving:.1%}; {others}")


def main(families=FAMILIES):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="+", help="single ones, or FIRST:STOP")
    choice = {"nargs": "+", "default": [], "metavar": "FIELD=VALUE"}
    parser.add_argument("--only", **choice, help=f"picks by {', '.join(Recipe._fields)}")
    parser.add_argument("--set", **choice, help="replaces what the seeds draw")
    parser.add_argument("--values", action="store_true", help="also compare states and gradients")
    parser.add_argument("--leak", type=float, help="put a fault of this size, from 4e-9, in each")
    parser.add_argument("--save", type=Path, help="a folder for each circuit, as OpenQASM")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    ends = [list(map(int, each.split(":"))) for each in options.seeds]
    seeds = [seed for each in ends for seed in (range(*each) if each[1:] else each)]
    recipes = [recipe_for(seed, families) for seed in seeds]
    for field, value in (each.split("=") for each in options.only):
        recipes = [each for each in recipes if str(getattr(each, field)) in value.split("/")]
    for field, value in (each.split("=") for each in options.set):
        kind = Recipe.__annotations__[field]
        changed = {field: value == "True" if kind is bool else kind(value)}
        recipes = [each._replace(**changed) for each in recipes]
    os.environ |= dict.fromkeys(["OMP_NUM_THREADS", "RAYON_NUM_THREADS"], "1")
    outcomes = []
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        found = pool.map(partial(guarded, options=options, families=families), recipes)
        for recipe, (word, verdict, text) in zip(recipes, found, strict=True):
            print(f"{word:5} {recipe}: {text}", flush=True)
            outcomes.append((word, verdict, text))
    summarise(recipes, outcomes)


if __name__ == "__main__":
    main()
