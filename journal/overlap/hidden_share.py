"""From the plan alone, the share of the arithmetic that overlap hides, and what other rules would.

python -m journal.overlap.hidden_share WORKLOAD RANKS

The columns are for exchange that takes a quarter as long as the arithmetic, as long, and 4 times.
"""

import sys
from pathlib import Path
from unittest.mock import patch

from qshard.placement.pipeline import PipelinedRemap

from qshard.api.inputs import load_circuit, load_operator
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement import overlap, timing
from qshard.placement.moves import Remap
from qshard.placement.placement import place
from qshard.state import slices

folder, ranks = Path(sys.argv[1]), int(sys.argv[2])
operator = load_operator(folder / "hamiltonian.txt.gz", "interleaved")
plan = make_plan(Problem(load_circuit(folder / "circuit.qasm"), operator), ranks)
placement = place(plan, ranks)
phases = {name: placement.phases[name].actions for name in plan.chains[0]}
work = timing.work_of(plan, placement)
arithmetic = sum(timing.NANOSECONDS[kind] * n for part, kind, n in work if part != "exchange")
steps, slicing = overlap._steps, overlap._slicing
phase_of = {id(each): plan.phases[name] for name, actions in phases.items() for each in actions}


def volume(remap):
    return remap.vectors * (1 - 0.5 ** len(remap.swaps))


def report(rule, parts=phases):
    made = (overlap.overlapped(plan, *part, placement.ownership) for part in parts.items())
    overlaps = [
        each for instructions in made for each in instructions if isinstance(each, PipelinedRemap)
    ]
    total = sum(volume(a) for actions in phases.values() for a in actions if isinstance(a, Remap))
    saved = (
        sum(o.saved_nanoseconds(ratio * arithmetic * volume(o.remap) / total) for o in overlaps)
        for ratio in (0.25, 1, 4)
    )
    print(folder.name, rule, *(f"{each / arithmetic:.0%}" for each in saved), sep=" | ")


def all_bits_or_none(*arguments):
    bits, depths = slicing(*arguments)
    return bits, [depth * (depth == len(bits)) for depth in depths]


report("as built")
with patch.object(overlap, "_steps", lambda each, _, *rest: steps(each, phase_of[id(each)], *rest)):
    report("across phases", {"forward": [each for part in phases.values() for each in part]})
for rule, *change in (
    ("all bits or none", overlap, "_slicing", all_bits_or_none),
    ("4 pieces", overlap, "_MOST_PIECE_BITS", 2),
    ("swapped bits too", overlap, "_swapped", lambda _: 0),
    ("7 column bits", slices, "MAX_COLUMN_BITS", 7),
):
    with patch.object(*change):
        report(rule)
