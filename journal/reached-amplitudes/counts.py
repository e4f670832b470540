"""What both sweeps send with each change, on stages of qubits: counts.py RANKS FOLDER..."""

import sys
from pathlib import Path

from msgspec.structs import replace

from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.spreading import spread
from qshard.compiler.gates.stages import plan_stages, stages_with_opening
from qshard.compiler.gates.tiles import plan_sweep
from qshard.compiler.lowering.lower import lower
from qshard.formats import read_circuit
from qshard.placement.moves import Remap
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.state.layout import Shape, conditions_at


def sent(circuit, shape, adjoint, drops=True):
    """By all ranks, and on the busiest link in either direction."""
    phase = Phase("gates", plan_sweep(circuit, shape, adjoint=adjoint), 1 + adjoint)
    plan = Plan(1, shape, shape.qubits, 0, (), 0.0, 0, None, {"forward": phase})
    placement = place(plan, 1 << shape.global_bits)
    traffic, mean, link = Traffic(placement.ownership), 0.0, 0.0
    for remap in placement.phases["forward"].actions:
        if isinstance(remap, Remap):
            there = remap if drops else replace(remap, reached=())
            after = conditions_at(there.reached, remap.layout_after(tuple(range(shape.axes))))
            both = [traffic.sent(each, phase) for each in (there, replace(remap, reached=after))]
            mean, link = mean + both[0].mean(), link + max(each.max() for each in both)
    return mean, link


for folder in map(Path, sys.argv[2:]):
    lowered = lower(read_circuit(folder / "circuit.qasm"))
    shape = Shape(lowered.qubits, lowered.real, (int(sys.argv[1]) - 1).bit_length())
    plain, opened = (
        framed(search(lowered.operations, shape), shape, lowered.initial)
        for search in (plan_stages, stages_with_opening)
    )
    first, both = spread([plain], shape), spread([plain, opened], shape)
    cells = []
    for circuit, drops in (plain, False), (plain, True), (first, True), (both, False), (both, True):
        sweeps = sent(circuit, shape, False), sent(circuit, shape, True, drops)
        cells.append("{:.2f} / {:.2f}".format(*map(sum, zip(*sweeps, strict=True))))
    print(f"| `{folder.name}`", *cells, sep=" | ", end=" |\n", flush=True)
