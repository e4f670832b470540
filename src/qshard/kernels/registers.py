"""What the CPU that Numba compiles for can hold. It shapes loops, and never changes a result."""

from numba import config
from numba.core.codegen import get_host_cpu_features

_FEATURES = get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES

WIDE: bool = "+avx512f" in _FEATURES
"""It has 32 registers of 8 doubles."""
HAS_AVX2: bool = "+avx2" in _FEATURES
"""It has registers of 4 doubles at least."""
