"""Spectra and Green's functions, from the coefficients that their runs have committed."""

from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from qshard import codec
from qshard.api.connection import Cluster, Connection, RunLike, connected, run_ref
from qshard.arrays import Complexes, Floats
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.events import RunStatus
from qshard.errors import InputError, QshardError
from qshard.procedures.response import KIND
from qshard.procedures.response_records import ResponseRecord, ResponseSettings

_SAME_POLE = 1e-10
"""Of the largest energy. A recurrence finds strong poles repeatedly, and splits their weight."""
_LEAST_WEIGHT = 1e-18
"""Of the sum of all. Poles with less come from rounding."""


class Poles(Struct, frozen=True, eq=False):
    """The function that is the sum of `weights / (z - poles)`."""

    poles: Floats
    """Ascending, and counted from the state's energy."""
    weights: Floats

    def at(self, z: ArrayLike) -> Complexes:
        """The function at these complex frequencies."""
        return _sum_over_poles(z, self.poles, self.weights)

    def intensity(self, frequencies: ArrayLike, width: float) -> Floats:
        """The weights, each spread as a Lorentzian with this half width."""
        if not width > 0:
            raise InputError(f"the width must be above 0, not {width!r}")
        return -self.at(np.asarray(frequencies) + 1j * width).imag / np.pi

    @property
    def oscillator_strengths(self) -> Floats:
        """The poles' oscillator strengths, if this is an `absorption` or one of its parts."""
        return 2 / 3 * self.poles * self.weights


class LanczosResult(Struct, frozen=True, eq=False):
    """What Lanczos's method has found from one image of the state."""

    name: str
    sign: int
    """-1 if the image has an electron fewer."""
    poles: Floats
    weights: Floats
    remainders: Floats
    """The length of the residual at z is the size of the sum of `remainders / (z - poles)`."""
    others: dict[str, tuple[float, Complexes]]
    """For other images, their length and the weights of the element with them."""

    def residual_at(self, z: ArrayLike) -> Floats:
        return np.abs(_sum_over_poles(z, self.poles, self.remainders))


class Spectrum(Poles, frozen=True, eq=False):
    """<state| A^dagger (z - H + E)^-1 A |state>, summed over the operators A."""

    parts: dict[str, Poles]
    """For each operator, by its name."""
    energy: float
    """E, the state's."""
    recurrences: list[LanczosResult]
    run: str | None
    status: RunStatus
    unreached: tuple[str, ...] = ()
    """The operators that an unfinished run has not begun. They are missing from all of this."""

    def error_at(self, z: ArrayLike) -> Floats:
        """A bound on what more steps could change in `at`, off the real axis.

        It is infinite while an operator is `unreached`.
        """
        missing = np.inf if self.unreached else 0.0
        squares = missing + sum(each.residual_at(z) ** 2 for each in self.recurrences)
        return np.asarray(squares / _distance(z))


class GreensFunction(Struct, frozen=True, eq=False):
    """G_pq(z) = <c_p (z - H + E)^-1 c+_q> + <c+_q (z + H - E)^-1 c_p>, for one spin."""

    orbitals: tuple[int, ...]
    columns: tuple[int, ...]
    """The orbitals p, and the orbitals q. There are no q if only the diagonal was asked for."""
    addition: dict[int, Poles]
    removal: dict[int, Poles]
    """The two terms of G_qq, by orbital."""
    energy: float
    """E, the state's."""
    recurrences: list[LanczosResult]
    run: str | None
    status: RunStatus
    unreached: tuple[int, ...] = ()
    """The orbitals q of which an unfinished run has not begun both terms."""

    def at(self, z: ArrayLike) -> Complexes:
        """G at these complex frequencies, by [z, p, q], or by [z, p] for the diagonal."""
        found = np.zeros(np.shape(z) + self._shape, complex)
        for each in self.recurrences:
            found[self._place(each.name, each)] += _sum_over_poles(z, each.poles, each.weights)
            for name, (_, weights) in each.others.items():
                found[self._place(name, each)] += _sum_over_poles(z, each.poles, weights)
        return found

    def error_at(self, z: ArrayLike) -> Floats:
        """A bound on what more steps could change in each element of `at`, off the real axis.

        It is infinite for the `unreached` orbitals.
        """
        found = np.zeros(np.shape(z) + self._shape)
        found[..., np.isin(self.columns or self.orbitals, self.unreached)] = np.inf
        for each in self.recurrences:
            residual = each.residual_at(z)
            found[self._place(each.name, each)] += residual**2 / _distance(z)
            for name, (length, _) in each.others.items():
                found[self._place(name, each)] += length * residual / _distance(z)
        return found

    @property
    def trace(self) -> Poles:
        """The sum of the diagonal elements that were computed: the density of states."""
        if self.unreached:
            raise QshardError(
                f"the run has not reached orbital {self.unreached[0]} yet, and so has no trace"
            )
        return merged(self.recurrences)

    @property
    def _shape(self) -> tuple[int, ...]:
        return (len(self.orbitals), len(self.columns))[: 1 + bool(self.columns)]

    def _place(self, row: str, column: LanczosResult) -> tuple[Any, ...]:
        across = [self.columns.index(int(column.name))] if self.columns else []
        return ..., self.orbitals.index(int(row)), *across


def read_spectrum(run: RunLike, *, cluster: Cluster = None) -> Spectrum | GreensFunction:
    """What a run of `spectrum` or `greens_function` has found so far, also while it goes on.

    Operators that it has not reached yet are left out, and `error_at` is infinite for them.
    """
    with connected(cluster) as connection:
        return result_of(connection, connection.client.snapshot(run_ref(run)))


def result_of(
    connection: Connection, run: RunSnapshot, applications: int | None = None
) -> Spectrum | GreensFunction:
    """Diagonalise each recurrence, as far as it had got after so many applications."""
    if run.entry.spec.kind != KIND:
        raise InputError(f"the run {run.name} has no spectrum")
    settings = codec.decode(run.entry.spec.settings, ResponseSettings)
    record, answers = ResponseRecord.of(run.entry), connection.client.answers(run)
    rows = settings.unpacked(each.numbers for each in answers if each.numbers is not None)
    found = [
        _recurrence(settings, record, number, rows[number][: link.length][:applications])
        for number, link in sorted(record.latest.items())
    ]
    common = settings.energy, found, run.name, connection.client.status(run)
    begun = [settings.starts[k] for k in settings.recurrences if record.has_reached(k, 1)]
    waiting = (settings.starts[k] for k in settings.recurrences if not record.has_reached(k, 1))
    unreached = tuple(dict.fromkeys(each.name for each in waiting))

    def parts(sign: int) -> dict[str, Poles]:
        own = (each for each in begun if each.sign == sign)
        return {
            start.name: merged([x for x in found if (x.name, x.sign) == (start.name, sign)])
            for start in own
        }

    if not settings.orbitals:
        total = merged(found)
        return Spectrum(total.poles, total.weights, parts(1), *common, unreached)
    added, removed = ({int(name): own for name, own in parts(sign).items()} for sign in (1, -1))
    lacking = tuple(map(int, unreached))
    return GreensFunction(settings.orbitals, settings.columns, added, removed, *common, lacking)


def _recurrence(
    settings: ResponseSettings, record: ResponseRecord, number: int, rows: Floats
) -> LanczosResult:
    def length_of(each: int) -> float:
        return record.images[each].norm * settings.starts[each].scale

    start, length, (alphas, betas) = settings.starts[number], length_of(number), rows.T[:2]
    levels, states = np.linalg.eigh(np.diag(alphas - settings.energy) + np.diag(betas[:-1], -1))
    first, others = length * states[0], {}
    held = filter(length_of, settings.held_for(number))
    for each, real, imaginary in zip(held, rows.T[2::2], rows.T[3::2], strict=False):
        if each != number:
            weights = length_of(each) * ((real + 1j * start.sign * imaginary) @ states) * first
            others[settings.starts[each].name] = length_of(each), weights
    remainders = betas[-1] * states[-1] * first
    return LanczosResult(start.name, start.sign, start.sign * levels, first**2, remainders, others)


def merged(recurrences: list[LanczosResult]) -> Poles:
    """Add up their diagonal elements, with each pole once."""
    poles = np.concatenate([np.zeros(0), *(each.poles for each in recurrences)])
    weights = np.concatenate([np.zeros(0), *(each.weights for each in recurrences)])
    least, gap = _LEAST_WEIGHT * weights.sum(), _SAME_POLE * np.abs(poles).max(initial=0.0)
    kept = np.flatnonzero(weights > least)
    kept = kept[np.argsort(poles[kept], kind="stable")]
    groups = np.cumsum(np.diff(poles[kept], prepend=-np.inf) > gap) - 1
    sums, moments = (np.bincount(groups, own[kept]) for own in (weights, weights * poles))
    return Poles(moments / sums, sums.astype(float))


def _sum_over_poles(z: ArrayLike, poles: Floats, weights: Floats | Complexes) -> Complexes:
    points = np.asarray(z, complex)
    sums = [(weights / (point - poles)).sum() for point in points.ravel().tolist()]
    return np.array(sums, complex).reshape(points.shape)[()]


def _distance(z: ArrayLike) -> Floats:
    if not (found := np.abs(np.asarray(z, complex).imag)).all():
        raise InputError("the error is bounded only off the real axis. Give z an imaginary part")
    return np.asarray(found)
