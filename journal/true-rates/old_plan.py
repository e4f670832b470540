"""Run `qshard plan` of release 0.4.1 at the rates that its kernels were measured to have.

    OLD_PYTHON journal/true-rates/old_plan.py CIRCUIT HAMILTONIAN --ranks 32 ...

Its plans stay as they were. Its forecast also gets its limit of 16 flows, with a thread each.
"""

import runpy
import sys
from pathlib import Path

from qshard.forecast import step_time
from qshard.placement.rates import NANOSECONDS

FLOWS = 16
SLOWER_KERNELS = {
    "sector strip turns": 0.54,
    "sector direct turns": 5.6,
    "rotated ends": 0.86,
    "rotated layers": 0.21,
    "rotated members": 0.15,
    "rotated products": 0.031,
    "rotated own products": 0.054,
}


class WireOfFewFlows(step_time._Wire):
    def __init__(self, plan, placement, hardware):
        super().__init__(plan, placement, hardware)
        most = FLOWS * hardware.core_speed / hardware.core_s_per_byte
        self._bytes_per_s = min(self._bytes_per_s, most)


today = runpy.run_path(Path(__file__).parents[2] / "src/qshard/placement/rates.py")["_CALIBRATED"]
NANOSECONDS.update(today | SLOWER_KERNELS)
step_time._Wire = WireOfFewFlows
sys.argv[1:1] = ["plan"]
runpy.run_module("qshard", run_name="__main__")
