"""Tells whether an active space takes an arbitrary part of a degenerate shell.

An eigensolver may return any mixtures of a shell's orbitals. That is harmless if each choice is
another's image, as for one pi pair of a linear molecule. See journal/cut-shells.md.
"""

from collections.abc import Callable
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints, Numbers
from qshard.errors import InputError

DEGENERATE = 1e-4
"""Hartree."""
_SAME_INTEGRAL = 1e-6

ActiveTerms: TypeAlias = tuple[float, Numbers, Numbers]
"""An active space's constant, and its one- and two-electron integrals with a leading spin axis."""


class Shell(NamedTuple):
    """Orbitals of one energy and filling. Restricted ones count as those of the first spin."""

    spin: int
    orbitals: Ints
    splitting: float


def cut_shells(
    levels: Floats, fillings: Floats, active: Ints, width: float = DEGENERATE
) -> list[Shell]:
    """List the shells of which only a part is active. Each array has a row for each spin."""
    cut = []
    for spin, (energies, filling) in enumerate(zip(levels, fillings, strict=True)):
        order = np.lexsort((energies, filling))
        is_apart = (abs(np.diff(energies[order])) > width) | (np.diff(filling[order]) != 0)
        for shell in np.split(order, np.flatnonzero(is_apart) + 1):
            if 0 < np.isin(shell, active[spin]).sum() < len(shell):
                cut.append(Shell(spin, np.sort(shell), float(np.ptp(energies[shell]))))
    return cut


def is_degenerate(fock: Numbers, shell: Shell) -> bool:
    """Tell whether this matrix over all orbitals has one eigenvalue in the shell.

    It has several for equivalent sites or bonds, and for orbitals that were sorted since.
    """
    spread = np.ptp(np.linalg.eigvalsh(fock[np.ix_(shell.orbitals, shell.orbitals)]))
    return bool(spread < shell.splitting + DEGENERATE)


def depends_on_mixing(
    cut: list[Shell],
    shape: tuple[int, int],
    terms_of: Callable[[Floats], ActiveTerms],
    unit: float = 1.0,
) -> bool:
    """Mix the cut shells at random, and compare what no turn within the active space changes.

    `shape` counts spins and orbitals. `terms_of` takes new orbitals at [spin, old one, new one].
    """
    same, random = np.tile(np.eye(shape[1]), (shape[0], 1, 1)), np.random.default_rng(0)
    mixed = same.copy()
    for spin, shell, _ in cut:
        mixed[spin][np.ix_(shell, shell)] = np.linalg.qr(random.normal(size=(len(shell),) * 2))[0]
    change = (_invariants(*terms_of(mixed)) - _invariants(*terms_of(same))) / unit
    splitting = max(shell.splitting for shell in cut)
    return bool(abs(change).max() > _SAME_INTEGRAL + 10 * min(splitting, _SAME_INTEGRAL))


def arbitrary_cut(
    cut: list[Shell], active: Ints, is_own: bool, whole: tuple[int, int] | None
) -> InputError:
    """Word the refusal. The size `whole` has all of the shells, and `is_own` orbitals are qshard's.

    A list of those is no way out, since rounding decides what its numbers mean.
    """
    names = " and of ".join(dict.fromkeys(",".join(map(str, each.orbitals)) for each in cut))
    size = f", as --active-space {whole[0]},{whole[1]} does" if whole else ""
    source = "of a solved PySCF mean field " * is_own
    given = f". In the given order they are {','.join(map(str, active[0]))}" * (not is_own)
    return InputError(
        f"the active space takes only some of the degenerate orbitals {names} (counted from 0), "
        "so its energy would depend on how the molecule lies in space. Take all of a shell or "
        f"none{size}. Or choose the orbitals {source}with --orbitals (orbitals=){given}"
    )


def whole_size(
    cut: list[Shell], core: Ints, active: Ints, electrons: int, capacity: int = 2
) -> tuple[int, int]:
    """Widen an active space of so many `electrons` to have the cut shells whole."""
    added = [
        np.concatenate([active[spin], *(x.orbitals for x in cut if x.spin == spin)])
        for spin in range(len(active))
    ]
    below = max(np.isin(frozen, own).sum() for frozen, own in zip(core, added, strict=True))
    above = max(len({*own} - {*frozen}) for frozen, own in zip(core, added, strict=True))
    return int(electrons + capacity * below), int(below + above)


def _invariants(constant: float, one_body: Numbers, two_body: Numbers) -> Floats:
    by_pairs = two_body.reshape(len(two_body), one_body[0].size, -1)
    spectra = np.linalg.eigvalsh(one_body), np.linalg.svdvals(by_pairs)
    return np.concatenate([constant, *spectra], None)
