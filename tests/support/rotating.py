"""Makes the planner of a sector take rotated bases also where they do not pay."""

import math

import pytest
from msgspec.structs import replace

from qshard.compiler.planner import Planner
from qshard.compiler.recent import recent_results
from qshard.compiler.sector.molecular import planner, rotated
from qshard.placement.dealing import split


def force_rotated_sectors(patch, in_pieces=False):
    patch.setattr(rotated, "_FEWEST_STATES", 0)
    patch.setattr(rotated, "_FEWEST_LOCAL_ORBITALS", 4)
    patch.setattr(rotated, "_MOST_UNCUT_STRINGS", 0 if in_pieces else math.inf)
    patch.setattr(rotated.RotatedRowTour, "nanoseconds", lambda _: -math.inf)
    patch.setattr(rotated.RotatedRowTour, "_saving", lambda *_: 1.0)
    patch.setattr(planner, "_UNSEARCHED_NS", 0)
    patch.setattr(planner, "_WIDE_UNSEARCHED_NS", 0)


def rotated_plan(problem, row_bits, gradient=True, in_pieces=False):
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_sectors(patch, in_pieces)
        recent_results.cache_clear()
        try:
            own = Planner(problem, gradient=gradient, storage="sector")
            return own._make_plan(split(own.shapes(1)[0], row_bits, 0))
        finally:
            recent_results.cache_clear()


def with_narrow_gates(problem, row_bits, gate_bits, in_pieces=False):
    """Its gates are planned for more global bits, since a tiny circuit's tiles leave no room."""
    wide, narrow = (rotated_plan(problem, bits, True, in_pieces) for bits in (row_bits, gate_bits))
    turning = {name: phase for name, phase in wide.phases.items() if is_rotated(wide, name)}
    assert turning
    return replace(narrow, phases=narrow.phases | turning)


def even_plan(problem, row_bits, gate_bits=None, in_pieces=False):
    """Plan an even tour. Its gates may be planned for more global bits, as `with_narrow_gates`."""
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_sectors(patch, in_pieces)
        recent_results.cache_clear()
        own = Planner(problem, storage="sector")
        wide, narrow = (
            own._make_plan(replace(split(own.shapes(1)[0], bits, 0), is_even=True))
            for bits in (row_bits, gate_bits or row_bits)
        )
        recent_results.cache_clear()
    return replace(narrow, phases=narrow.phases | {"hamiltonian": wide.phases["hamiltonian"]})


def is_rotated(plan, phase="hamiltonian"):
    return any(stored.turns_psi for stored in plan.phases[phase].passes)
