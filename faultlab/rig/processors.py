"""Environment variables that make a process compute as an older processor would."""

import platform

import numpy as np

AVX2 = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx,+avx2,+fma,+bmi,+bmi2,+popcnt"}
"""Kernels without AVX-512. The kernel cache would compile them again for any other spelling."""
GENERIC = {"NUMBA_CPU_NAME": "generic", "NUMBA_CPU_FEATURES": ""}
"""Kernels with no optional instruction, which take the code that ARM takes."""


def older_cpu() -> dict[str, str]:
    """Ask for AVX2 kernels at most, and for none of glibc's or NumPy's optional instructions."""
    return {
        **(AVX2 if platform.machine() == "x86_64" else GENERIC),
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX512F,-AVX2,-AVX,-FMA,-FMA4,-SSE4_1",
        "NPY_DISABLE_CPU_FEATURES": " ".join(
            np.show_config("dicts")["SIMD Extensions"].get("found", [])
        ),
    }
