"""What the qubits of a state stand for. Circuits carry it, and runs store and inherit it."""

from typing import Literal, TypeAlias

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.model.spin_order import SpinOrder, checked_order

OrbitalKind: TypeAlias = Literal["restricted", "shared", "separate", "spinors"]
"""Both spins have the same orbitals in the first two, and only the first has a total spin."""


class OrderEvidence(Struct, frozen=True, omit_defaults=True):
    """What a state's terms and gates show of a spin order that nobody has stated."""

    interaction: SpinOrder | None = field(name="interaction", default=None)
    """The one order in which the terms are those of electrons that meet in an orbital."""
    kept: SpinOrder | None = field(name="kept", default=None)
    """The only one in which they keep the electrons of each spin."""
    gates: SpinOrder | None = field(name="gates", default=None)
    is_spin_model: bool = field(name="is_spin_model", default=False)


class Meaning(Struct, frozen=True, omit_defaults=True):
    """What is known of a state's qubits. It is part of no identity, and of no hash."""

    kind: Literal["electrons", "spins"] | None = field(name="kind", default=None)
    """Only as a molecule, a lattice or a stated spin order says. It is never guessed."""
    spin_order: SpinOrder | None = field(name="spin_order", default=None)
    """Without a `kind`, it was read from a molecule's terms."""
    sites: int = field(name="sites", default=0)
    """The electrons' orbitals, or 0 if unknown. Any qubits beyond theirs are ancillas."""
    orbitals: OrbitalKind | None = field(name="orbitals", default=None)
    are_orbitals_stated: bool = field(name="are_orbitals_stated", default=False)
    """Otherwise the terms of an earlier state's Hamiltonian have shown them."""
    evidence: OrderEvidence | None = field(name="evidence", default=None)
    """From an earlier state, if there is no `spin_order`."""

    def in_order(self, order: SpinOrder | None) -> "Meaning":
        """Return it with this spin order, or none. One that it does not have yet is stated."""
        if order == self.spin_order:
            return self
        if order is None:
            return Meaning()
        return replace(self, kind="electrons", spin_order=checked_order(order), evidence=None)
