"""Runs a test module as a program on kernels compiled for a CPU without AVX-512."""

import os
import subprocess
import sys
from pathlib import Path

from faultlab.rig.processors import AVX2


def output_with(processor, module):
    """The words that it prints."""
    command, root = [sys.executable, "-m", module], Path(__file__).parents[2]
    return subprocess.check_output(command, env=os.environ | processor, cwd=root, text=True).split()


def output_with_avx2(module):
    return output_with(AVX2, module)
