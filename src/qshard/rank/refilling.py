"""Gives the planned passes of H psi a step's own integrals."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from typing import Any, cast

import numpy as np
import xxhash
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.bases.tours import OwnFit, fit_own, with_weights
from qshard.errors import CorruptionError
from qshard.numerics.checksums import Checksum, arrays_in, made_twice
from qshard.rank.program import Program
from qshard.sweeps.workspace import Refillable, Sweep

_WHAT = "step's integrals"
_LARGEST_MISS = 1e-11
"""Of a fit, for each pair of electrons and as a share of the largest integral. The plan's bases
reach all integrals, so rounding is less."""
_MOST_CLEANUPS = 16
"""A fit also misses the residue that the plan has accepted, however small the integrals are."""
_FITS = list(product((False, True), (0, 1)))
"""Whether a fit only vouches for another, and its spin. The ranks take them in turn."""


class Refill:
    """A step's integrals, and the sweep that applies them.

    Rotated bases take up to a second to fit. So the ranks share that work, and do it on threads
    of their own until the sweep is needed.
    """

    def __init__(
        self, program: Program, compute: Callable[[], SpinIntegrals], rank: int, ranks: int
    ) -> None:
        self._program, self._phase = program, program.plan.phases["hamiltonian"]
        self.integrals, checksum = made_twice(_WHAT, compute)
        self.checksums = [checksum]
        numbers = range(rank, len(_FITS) if self._phase.turns_psi else 0, ranks)
        pool = ThreadPoolExecutor()
        self._fitting = {number: pool.submit(self._fit, number) for number in numbers}
        pool.shutdown(wait=False)

    def sweep(self, all_gather: Callable[[bytes], list[bytes]]) -> Sweep:
        """Make and checksum the sweep. Fits that no rank gives to `all_gather` are made here."""
        program, phase = self._program, self._phase
        if not phase.turns_psi:
            planned = cast(Refillable, program.sweeps["hamiltonian"])
            sweep, checksum = made_twice(_WHAT, lambda: planned.refilled(self.integrals))
            self.checksums.append(checksum)
            return sweep
        own = codec.encode({number: fit.result() for number, fit in self._fitting.items()})
        given = dict[int, bytes]()
        for encoded in all_gather(own):
            given |= codec.decode(encoded, dict[int, bytes])
        *fits, rows_hash, columns_hash = (given.get(k) or self._fit(k) for k in range(len(_FITS)))
        passes = self._passes(fits)
        placed = program.placement.phases["hamiltonian"]
        sweep = program.sweep_of(replace(phase, passes=passes), placed)
        self.checksums.append(Checksum(_WHAT, arrays_in(sweep)))
        is_alike = codec.encode(passes) == codec.encode(self._passes(fits))
        if not is_alike or list(map(xxhash.xxh3_64_digest, fits)) != [rows_hash, columns_hash]:
            raise CorruptionError(f"the {_WHAT} are damaged in memory")
        return sweep

    def _fit(self, number: int) -> bytes:
        only_vouches, spin = _FITS[number]
        encoded = codec.encode(fit_own(self._phase.passes, self.integrals, spin))
        return xxhash.xxh3_64_digest(encoded) if only_vouches else encoded

    def _passes(self, fits: list[bytes]) -> tuple[Any, ...]:
        own, sector = [codec.decode(fit, OwnFit) for fit in fits], self._program.plan.shape.sector
        assert sector
        passes, missed = with_weights(self._phase.passes, self.integrals, own, sector)
        pairs = max(map(sum, sector.counts)) ** 2 / 2
        rounding = _LARGEST_MISS * pairs * np.abs(self.integrals.two_body).max()
        if not missed <= rounding + _MOST_CLEANUPS * self._program.plan.cleanup:
            raise CorruptionError(f"the weights for the {_WHAT} are damaged in memory")
        return passes
