"""Lowers the sizes from which qshard takes the passes and shares of large states.

With `runs.forcing`, every process imports this while a run is stored. So the stored files are
small. No test forces anything when it goes on with them.
"""

import os

import pytest

patch = pytest.MonkeyPatch()
match os.environ["FORCED"]:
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
