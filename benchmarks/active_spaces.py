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


# ruff: noqa: E501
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

HELD_OUT = [
    # Near-degenerate
    Space("B2 Sz=0", pair("B", "B", 1.59), 6, 8),
    Space("Be2", pair("Be", "Be", 2.45), 4, 8),
    Space("BN Sz=0", pair("B", "N", 1.28), 6, 6),
    Space("BeO 1.6", pair("Be", "O", 1.6), 6, 7),
    Space("C2 1.6", pair("C", "C", 1.6), 8, 7),
    Space("Si2 Sz=0", pair("Si", "Si", 2.25), 4, 6),
    Space("CN+", pair("C", "N", 1.2), 6, 6, charge=1),
    Space("BeH2 crossing", bent("Be", 0.675, 1.455), 4, 6),
    Space("O3", bent("O", 1.09, 0.67, "O"), 8, 7),
    Space("H4 rectangle", rectangle(1.5, 1.52), 4, 6),
    Space("C2H4 twisted", "C 0 0 .67; C 0 0 -.67; H 0 .92 1.23; H 0 -.92 1.23; H .92 0 -1.23; H -.92 0 -1.23", 6, 6),
    Space("C4H4 square", "C 1.02 0 0; C 0 1.02 0; C -1.02 0 0; C 0 -1.02 0; H 2.1 0 0; H 0 2.1 0; H -2.1 0 0; H 0 -2.1 0", 4, 6, basis="sto-3g"),
    # Stretched
    Space("F2 2.6", pair("F", "F", 2.6), 10, 6),
    Space("CO 2.2", pair("C", "O", 2.2), 6, 6),
    Space("P2 3.2", pair("P", "P", 3.2), 6, 6),
    Space("LiF 5.0", pair("Li", "F", 5.0), 6, 7),
    Space("NH3 1.9", "N 0 0 0; H 1.77 0 .7; H -.885 1.533 .7; H -.885 -1.533 .7", 6, 6),
    Space("CH4 1.8", "C 0 0 0; H 1.04 1.04 1.04; H -1.04 -1.04 1.04; H -1.04 1.04 -1.04; H 1.04 -1.04 -1.04", 8, 8, basis="sto-3g", symmetry=True),
    Space("H2S 2.6", bent("S", 1.87, 1.81), 8, 6),
    Space("H6 ring 2.2", "H 2.2 0 0; H 1.1 1.905 0; H -1.1 1.905 0; H -2.2 0 0; H -1.1 -1.905 0; H 1.1 -1.905 0", 6, 6, basis="sto-3g"),
    Space("H5 3.0", chain(5, 3.0), 5, 5, 1, basis="sto-3g"),
    Space("CO 1.5 (10,10)", pair("C", "O", 1.5), 10, 10, symmetry="C2v"),
    # Open-shell
    Space("NO", pair("N", "O", 1.15), 7, 6, 1),
    Space("CN 1.6", pair("C", "N", 1.6), 9, 8, 1),
    Space("CH 2.2", pair("C", "H", 2.2), 5, 6, 1),
    Space("NO2 2B2", bent("N", 1.1, 0.47, "O"), 7, 7, 1, symmetry=True, wfnsym="B2"),
    Space("NH2 2A1", bent("N", 0.8, 0.64), 7, 6, 1, symmetry=True, wfnsym="A1"),
    Space("N doublet", "N 0 0 0", (3, 2), 8, 3, spin_squared=0.75),
    Space("O singlet", "O 0 0 0", (3, 3), 7, 2, spin_squared=0),
    Space("H3 triangle", "H 0 0 0; H 1.3 0 0; H .65 1.1258 0", 3, 6, 1),
    Space("H2CO 1A2", "C 0 0 0; O 0 0 1.21; H 0 .94 -.59; H 0 -.94 -.59", 8, 7, symmetry=True, wfnsym="A2", spin_squared=0),
    Space("SiH2 triplet", bent("Si", 1.09, 1.05), (4, 2), 9, 2),
    # Linear
    Space("O2 1Delta", pair("O", "O", 1.25), (4, 4), 6, 2, symmetry=True, wfnsym="E2gx", spin_squared=0),
    Space("O2 1Sigma", pair("O", "O", 1.25), (4, 4), 6, 2, symmetry=True, wfnsym="A1g", spin_squared=0),
    Space("CO 1Pi", pair("C", "O", 1.2), 6, 6, symmetry=True, wfnsym="E1y", spin_squared=0),
    Space("CO 1Sigma-", pair("C", "O", 1.4), 6, 6, symmetry=True, wfnsym="A2", spin_squared=0),
    Space("N2 3Delta", pair("N", "N", 1.3), (4, 2), 6, symmetry=True, wfnsym="E2uy"),
    Space("C2H2", "C 0 0 .7; C 0 0 -.7; H 0 0 1.76; H 0 0 -1.76", 4, 4, symmetry=True),
    Space("BeH2 2.4", "Be 0 0 0; H 0 0 2.4; H 0 0 -2.4", 4, 6, basis="sto-3g", symmetry=True),
    Space("CH+ Delta", pair("C", "H", 1.2), 4, 5, charge=1, basis="sto-3g", symmetry=True, wfnsym="E2x"),
    # Transition metals
    Space("ScH", pair("Sc", "H", 1.78), 0, 0, avas=("Sc 3d", "Sc 4s", "H 1s"), basis="def2-svp"),
    Space("TiO", pair("Ti", "O", 1.62), 0, 0, 2, avas=("Ti 3d", "O 2p"), basis="def2-svp"),
    Space("VO", pair("V", "O", 1.59), 0, 0, 3, avas=("V 3d", "O 2p"), basis="def2-svp"),
    Space("CrH", pair("Cr", "H", 1.66), 0, 0, 5, avas=("Cr 3d", "H 1s"), basis="def2-svp"),
    Space("MnO", pair("Mn", "O", 1.65), 0, 0, 5, avas=("Mn 3d", "O 2p"), basis="def2-svp"),
    Space("FeH", pair("Fe", "H", 1.6), 0, 0, 3, avas=("Fe 3d", "Fe 4s", "H 1s"), basis="def2-svp"),
    Space("Fe2+ Sz=0", "Fe 0 0 0", (3, 3), 5, 4, 2, basis="def2-svp"),
    Space("NiO", pair("Ni", "O", 1.63), 0, 0, 2, avas=("Ni 3d", "O 2p"), basis="def2-svp"),
    Space("CoH Sz=0", pair("Co", "H", 1.53), 0, 0, avas=("Co 3d", "Co 4s", "H 1s"), basis="def2-svp"),
    Space("Ti2", pair("Ti", "Ti", 1.95), 8, 8, basis="def2-svp"),
]

# Written after HELD_OUT had shown a local minimum, and the solver was changed for it.
SECOND_HELD_OUT = [
    Space("N2 pi", pair("N", "N", 1.35), 4, 4, symmetry=True),
    Space("P2 pi", pair("P", "P", 2.1), 4, 4, symmetry="D2h"),
    Space("HCN", "H 0 0 -1.07; C 0 0 0; N 0 0 1.25", 4, 4, symmetry=True),
    Space("SiO", pair("Si", "O", 1.8), 6, 6, symmetry=True),
    Space("CO2", "C 0 0 0; O 0 0 1.3; O 0 0 -1.3", 8, 6, symmetry=True),
    Space("H2 dimer", "H 0 0 0; H 0 0 1.8; H 5 0 0; H 5 0 1.8", 4, 4, basis="sto-3g"),
    Space("H4 tetrahedron", "H .7 .7 .7; H -.7 -.7 .7; H -.7 .7 -.7; H .7 -.7 -.7", 4, 4),
    Space("Li4", "Li 0 0 0; Li 3 0 0; Li 3 3 0; Li 0 3 0", 4, 8),
    Space("Al2 Sz=0", pair("Al", "Al", 2.6), 6, 8),
    Space("SiC Sz=0", pair("Si", "C", 1.75), 6, 6),
    Space("S2 2.6", pair("S", "S", 2.6), 8, 6, 2),
    Space("C3", "C 0 0 0; C 0 0 1.4; C 0 0 -1.4", 6, 7),
    Space("N2 2.4 (10,8)", pair("N", "N", 2.4), 10, 8),
    Space("NO 2.0", pair("N", "O", 2.0), 7, 6, 1),
    Space("H2O 3.0", bent("O", 2.37, 1.84), 8, 6, symmetry=True),
    Space("C singlet", "C 0 0 0", (2, 2), 8, 2, spin_squared=0),
    Space("N2+ 2Pi", pair("N", "N", 1.2), 5, 6, 1, 1, symmetry=True, wfnsym="E1ux"),
    Space("CH 2Delta", pair("C", "H", 1.12), 5, 5, 1, basis="sto-3g", symmetry=True, wfnsym="E2x", spin_squared=0.75),
    Space("CH2 5A2", bent("C", 0.99, 0.6), (5, 1), 6, 2, symmetry=True, wfnsym="A2"),
    Space("V2", pair("V", "V", 1.77), 6, 7, basis="def2-svp"),
    Space("Cr2 2.2", pair("Cr", "Cr", 2.2), 8, 8, basis="def2-svp", symmetry="D2h"),
    Space("CrO", pair("Cr", "O", 1.62), 0, 0, 4, basis="def2-svp", avas=("Cr 3d", "O 2p")),
    Space("ScO", pair("Sc", "O", 1.9), 7, 8, 1, basis="def2-svp"),
    Space("V3+ singlet", "V 0 0 0", (1, 1), 5, 2, 3, basis="def2-svp", spin_squared=0),
]
# fmt: on
