"""A step with and without spin swaps, as benchmarks.traffic counts it: counts.py FOLDER RANKS..."""

import sys
from pathlib import Path
from unittest.mock import patch

from benchmarks.traffic import row_of
from qshard.compiler.sector.stages import segments

VARIANTS = {
    "with": {"can_swap_spins": segments.can_swap_spins},
    "without": {"can_swap_spins": lambda _: False},
    "no gate put off": {"put_off_until_swaps": lambda stages, *_: stages},
}

folder = Path(sys.argv[1])
for ranks in sys.argv[2:]:
    for name, changes in list(VARIANTS.items())[: 3 if folder.name.startswith("lucj") else 2]:
        with patch.multiple(segments, **changes):
            print(name, *row_of(False, folder, int(ranks)), sep=" | ", flush=True)
