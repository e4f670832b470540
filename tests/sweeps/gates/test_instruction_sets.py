import hashlib
import platform

import numpy as np
import pytest

from qshard.arithmetic.gate_passes import basis_state
from qshard.compiler.gates.framing import framed
from qshard.compiler.gates.stages import plan_stages
from qshard.compiler.gates.tiles import plan_sweep
from qshard.kernels.registers import WIDE
from qshard.state.layout import Shape
from tests.support.gate_sweeps import conserving_operation, random_operations, run_passes
from tests.support.instruction_sets import output_with_avx2
from tests.support.layers import diagonal_layers


def fingerprint():
    """Of psi and the gradient, for circuits that between them use every kernel."""
    rng, digest = np.random.default_rng(7), hashlib.sha256()
    for shape, operations in [
        (Shape(13, False, 0), random_operations(rng, 13, 300, False, ["rotation", "flip"])),
        (Shape(22, True, 0), random_operations(rng, 22, 70, True, ["rotation", "flip"])),
        (Shape(12, False, 0), random_operations(rng, 12, 20, False, ["large unitary", "rotation"])),
        (Shape(12, False, 2), random_operations(rng, 12, 150, False)),
        (Shape(12, True, 0), random_operations(rng, 12, 150, True)),
        (Shape(12, False, 0), diagonal_layers(rng, 12, 3, 30)),
        (
            Shape(12, True, 0),
            [conserving_operation(rng, [0x555, 0xAAA], 12, True, place) for place in range(100)],
        ),
    ]:
        stages, angles = plan_stages(operations, shape), rng.uniform(-7, 7, len(operations))
        angles[::3] = np.pi - 1e-7  # So that tiles get rescaled.
        forward = plan_sweep(framed(stages, shape, 15), shape, adjoint=False)
        adjoint = plan_sweep(framed(stages, shape, 15), shape, adjoint=True)
        start = (np.arange(1 << shape.axes) == basis_state(forward, 15)).astype(float)
        (psi,), _ = run_passes(forward, shape, [start], angles, rng)
        _, sums = run_passes(adjoint, shape, [psi, rng.uniform(-1, 1, len(psi))], angles, rng)
        digest.update((psi + 0.0).tobytes() + sums.tobytes())
    return digest.hexdigest()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 instruction set")
def test_avx2_gives_the_same_bits():
    assert output_with_avx2("tests.sweeps.gates.test_instruction_sets") == ["False", fingerprint()]


if __name__ == "__main__":
    print(WIDE, fingerprint())
