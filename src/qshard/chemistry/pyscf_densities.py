"""States that PySCF knows by their density matrices, which is all that CASSCF and MC-PDFT need."""

from dataclasses import dataclass, replace
from typing import Any, NoReturn, cast

import numpy as np
from pyscf import fci

from qshard.arrays import Floats, Numbers
from qshard.chemistry.orbital_matching import transform_indices
from qshard.errors import RefusedError


class NoMatrixError(RefusedError, AttributeError):
    """A routine needs a CI matrix that is not held. `hasattr` takes this for a plain no."""


class WithoutMatrix:
    """Stands in for `mc.ci`. A routine that takes it for an array learns the `cause`."""

    cause: str

    def __array__(self, *_: object, **__: object) -> NoReturn:
        raise NoMatrixError(
            f"this routine of PySCF needs the whole CI vector, as NEVPT2 does, but {self.cause}"
        )

    def __getattr__(self, name: str) -> NoReturn:
        if not name.startswith("_") and hasattr(np.ndarray, name):
            self.__array__()
        raise AttributeError(f"this state has no attribute {name!r}")


@dataclass(frozen=True, eq=False)
class MeasuredState(WithoutMatrix):
    """A state's density matrices, in PySCF's order. They are real if its integrals are."""

    one: Numbers
    two: Numbers
    """Both are summed over spin."""
    excess: Numbers
    """The one-particle matrix of the up spins, less that of the down spins."""
    spin_squared: float
    cause: str = ""

    def rotated(self, u: Floats) -> "MeasuredState":
        """Return the same state over the orbitals that are the columns of `u`."""
        one, two, excess = (transform_indices(x, u) for x in (self.one, self.two, self.excess))
        return replace(self, one=one, two=two, excess=excess)

    def beside(self, matrix: Floats) -> "MeasuredVector":
        """Give the state as its CI matrix, whose density matrices PySCF need not compute again."""
        vector = cast(MeasuredVector, matrix.view(MeasuredVector))
        vector.measured, vector.flags.writeable = self, False
        return vector


class MeasuredVector(fci.FCIvector):  # type: ignore[misc]
    """A CI matrix that cannot be changed in place. A copy can, and is a plain CI matrix."""

    measured: MeasuredState | None = None


class DensitySolver(fci.direct_spin1.FCISolver):  # type: ignore[misc]
    """PySCF's solver, which also takes a `MeasuredState` wherever its density matrices suffice."""

    def make_rdm1(
        self, fcivec: Any, norb: Any = None, nelec: Any = None, link_index: Any = None
    ) -> Numbers:
        """Return the one-particle matrix, summed over spin."""
        if found := self._measured(fcivec, with_spins=False):
            return found.one.copy()
        return super().make_rdm1(fcivec, norb, nelec, link_index)  # type: ignore[no-any-return]

    def make_rdm1s(self, fcivec: Any, norb: int, nelec: Any, link_index: Any = None) -> Any:
        """Return the one-particle matrices of the alpha and of the beta electrons."""
        if found := self._measured(fcivec, with_spins=True):
            alpha, beta = fci.addons._unpack_nelec(nelec, self.spin)
            own = round(np.trace(found.excess).real)
            excess = found.excess * ((alpha - beta) / own if own else 1)  # It grows as Sz does.
            return (found.one + excess) / 2, (found.one - excess) / 2
        return super().make_rdm1s(fcivec, norb, nelec, link_index)

    def make_rdm12(
        self,
        fcivec: Any,
        norb: Any = None,
        nelec: Any = None,
        link_index: Any = None,
        reorder: bool = True,
    ) -> tuple[Numbers, Numbers]:
        """Return the matrices summed over spin. For real integrals they are the real parts."""
        if found := self._measured(fcivec, with_spins=False):
            return ordered(found.one.copy(), found.two.copy(), reorder)
        return super().make_rdm12(fcivec, norb, nelec, link_index, reorder)  # type: ignore[no-any-return]

    def spin_square(self, fcivec: Any, norb: Any = None, nelec: Any = None) -> tuple[float, float]:
        """Return S^2, and the multiplicity 2S + 1."""
        if found := self._measured(fcivec, with_spins=False):
            return found.spin_squared, float(np.sqrt(4 * found.spin_squared + 1))
        return super().spin_square(fcivec, norb, nelec)  # type: ignore[no-any-return]

    def _measured(self, ci: object, *, with_spins: bool) -> MeasuredState | None:
        """Find the matrices behind a CI vector. An array gives those `with_spins` itself."""
        if isinstance(ci, MeasuredVector):
            return None if with_spins else ci.measured
        return ci if isinstance(ci, MeasuredState) else None


class SolverOfGivenStates(DensitySolver):
    """Refuses to solve anew, which PySCF would do unasked, and perhaps for other states."""

    _keys = frozenset({"stand_in"})

    def __init__(self, mol: Any, state: MeasuredState) -> None:
        super().__init__(mol)
        self.stand_in = state

    def kernel(self, *_: object, **__: object) -> NoReturn:
        self.stand_in.__array__()


def ordered(one: Any, two: Any, reorder: bool) -> tuple[Any, Any]:
    """Apply PySCF's `reorder`: <p†q r†s> has one more term than <p†r† s q>."""
    return one, two if reorder else two + np.einsum("qr,sp->pqrs", np.eye(len(one)), one)
