"""What the tiled and the sector sweep share: how their kernels are called."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

import numpy as np

from qshard.kernels.gates.claims import no_claims
from qshard.numerics.checksums import unchanged
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.gates.factors import RotationFactors
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class GateSweep(ABC):
    """A sweep that runs all its passes in one call of a gate kernel."""

    scratch_doubles: int

    def __init__(
        self,
        kernel: Callable[..., None],
        tables: tuple[np.ndarray, ...],
        factors: RotationFactors,
        tile_bits: int,
        shard_bits: int,
        vectors: int,
    ) -> None:
        """The first table has a row for each pass. `tile_bits` are those of the largest tile."""
        self._kernel, self._tables, self._factors = kernel, tables, factors
        self._tile_bits, self._shard_bits, self._vectors = tile_bits, shard_bits, vectors
        self.length = len(tables[0])

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        scratch, rows = work.team.scratch(self.scratch_doubles), self._tables[0][passes]
        threads = min(work.team.size, max(1, len(work.psi) >> (self._tile_bits + part.bits)))
        with unchanged("sines and cosines", self._factors.at(work.angles)) as factors:
            work.team.run(
                self._kernel,
                no_claims(threads, len(rows)),
                rows,
                *self._tables[1:],
                factors,
                work.psi,
                work.psi if work.lam is None else work.lam,
                self._vectors,
                work.first_index,
                self._shard_bits,
                *part,
                scratch,
                scratch.view(np.int64),
                *self._last_arguments(work),
                threads=threads,
            )

    @abstractmethod
    def _last_arguments(self, work: Workspace) -> tuple[Any, ...]: ...
