"""Active spaces on which a solver easily reaches the wrong state, for `target_states`.

The solver's constants were chosen on TUNING alone.
"""

from typing import NamedTuple


class Space(NamedTuple):
    name: str
    atoms: str
    electrons: int | tuple[int, int]
    orbitals: int
    spin: int = 0
    charge: int = 0
    basis: str = "6-31g"
    symmetry: bool | str = False
    wfnsym: str | int | None = None
    spin_squared: float | None = None
    """For `fix_spin_`."""
    avas: tuple[str, ...] = ()
    """Chooses the orbitals, and so their number and the electrons."""


def pair(first: str, second: str, distance: float) -> str:
    return f"{first} 0 0 0; {second} 0 0 {distance}"


def chain(count: int, distance: float) -> str:
    return "; ".join(f"H 0 0 {k * distance}" for k in range(count))


def bent(centre: str, y: float, z: float, end: str = "H") -> str:
    return f"{centre} 0 0 0; {end} 0 {y} {z}; {end} 0 {-y} {z}"


def rectangle(x: float, y: float) -> str:
    return f"H 0 0 0; H {x} 0 0; H {x} {y} 0; H 0 {y} 0"


# fmt: off
TUNING = [
    Space("C2 1.243", pair("C", "C", 1.243), 6, 6),
    Space("C2 1.243 (8,8)", pair("C", "C", 1.243), 8, 8),
    Space("C2 1.8 D2h", pair("C", "C", 1.8), 8, 8, symmetry="D2h"),
    Space("C2 1.3 Delta", pair("C", "C", 1.3), 6, 6, symmetry=True, wfnsym="E2gx", spin_squared=0),
    Space("N2 1.1 D2h", pair("N", "N", 1.1), 6, 6, symmetry="D2h"),
    Space("N2 1.1", pair("N", "N", 1.1), 6, 6),
    Space("N2 2.0", pair("N", "N", 2.0), 6, 6),
    Space("N2 3.0 Dooh", pair("N", "N", 3.0), 6, 6, symmetry=True),
    Space("N2 1.6 (10,8)", pair("N", "N", 1.6), 10, 8),
    Space("N2 1.2 (10,10)", pair("N", "N", 1.2), 10, 10, symmetry="D2h"),
    Space("BH Delta", pair("B", "H", 1.23), 2, 3, basis="sto-3g", symmetry=True, wfnsym=10),
    Space("O2 Sz=0", pair("O", "O", 1.2), (4, 4), 6),
    Space("O2 singlet", pair("O", "O", 1.2), (4, 4), 6, spin_squared=0),
    Space("O2 2.0", pair("O", "O", 2.0), 8, 6, spin=2),
    Space("CH2 Sz=0", bent("C", 0.99, 0.6), 6, 6),
    Space("CH2 1B1", bent("C", 0.99, 0.6), 6, 6, symmetry=True, wfnsym="B1", spin_squared=0),
    Space("H2O 2.2", bent("O", 1.74, 1.35), 8, 6),
    Space("H2O+ 2A1", bent("O", 0.757, 0.587), 7, 6, 1, 1, symmetry=True, wfnsym="A1"),
    Space("H4 square", rectangle(1.2, 1.2), 4, 4),
    Space("H6 2.5", chain(6, 2.5), 6, 6, basis="sto-3g"),
    Space("H6 4.0", chain(6, 4.0), 6, 6, basis="sto-3g"),
    Space("H7 1.8", chain(7, 1.8), 7, 7, 1, basis="sto-3g"),
    Space("H8 1.5", chain(8, 1.5), 8, 8, basis="sto-3g"),
    Space("OH 1.8", pair("O", "H", 1.8), 7, 6, 1),
    Space("FeO quintet", pair("Fe", "O", 1.62), 8, 7, 4, basis="def2-svp"),
    Space("FeO AVAS", pair("Fe", "O", 1.62), 0, 0, 4, basis="def2-svp", avas=("Fe 3d", "O 2p")),
    Space("Cr2 1.7", pair("Cr", "Cr", 1.7), 6, 6, basis="def2-svp"),
    Space("Ti atom", "Ti 0 0 0", 4, 7, 2, basis="def2-svp"),
]
# fmt: on
