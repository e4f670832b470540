"""Lowers the sizes from which qshard takes the passes and shares of large states.

With `runs.forcing`, every process imports this while a run is stored. So the stored files are
small. No test forces anything when it goes on with them, except for a few new plans.
"""

import os

import pytest

from qshard.placement.costs import Costs

patch = pytest.MonkeyPatch()
for forced in os.environ["FORCED"].split():
    match forced:
        case "shares":
            patch.setattr("qshard.forecast.machines.LARGE_STATE_BYTES", 0)
        case "strips":
            from tests.support.sector_gates import use_strips

            use_strips(patch)
        case "estimates":
            patch.setattr("qshard.rank.screening._FEWEST_ESTIMATED_DOUBLES", 0)
        case "rotated":
            from tests.support.operators import force_rotated_bases
            from tests.support.rotating import force_rotated_sectors

            force_rotated_bases(patch)
            force_rotated_sectors(patch)
            patch.setattr("qshard.compiler.gates.tile_steps._LEAST_BITS_FOR_SUBTILES", 10)
        case "direct":
            patch.setattr("qshard.compiler.sector.stages.segments.PLANNED", Costs(450.0, 0.0, 0.0))
        case "grid":
            patch.setattr("qshard.compiler.rounding._LEAST_SENT", 1e-9)
        case "lent":
            from tests.support.kept_states import keep_small_states
            from tests.support.lending import force_lending

            force_lending(patch, unturned=2)
            keep_small_states(patch)
            patch.setattr("qshard.compiler.full_planner.SWEPT_VECTOR_NANOSECONDS", 0)
            patch.setattr("qshard.compiler.full_planner._LEAST_MIRRORED_COST", 0)
        case "product":
            from tests.support.sector_gates import use_shears

            use_shears(patch)
            patch.setattr("qshard.compiler.sector.product_start._pays", lambda *_: True)
        case "former-steps":  # All that planner 5 has changed in small full vectors' plans.
            patch.setattr("qshard.compiler.gates.tile_steps.with_merged", lambda _: None)
            patch.setattr("qshard.compiler.gates.tile_steps._MOST_IN_GROUP", {3: 6, 4: 14})
            patch.setattr("qshard.compiler.removal._MOST_IN_A_MEAN", 1.0)  # It removed more, too.
