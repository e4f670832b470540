"""The few operations that every circuit is lowered to. Masks are sets of qubits."""

from typing import TypeAlias

from msgspec import Struct, field

from qshard.arithmetic.drift import DriftTerm
from qshard.arrays import Complexes, Ints
from qshard.model.expression import Angle
from qshard.numerics.gf2 import Basis, union

Condition: TypeAlias = tuple[int, int]
"""(mask, value): holds on the basis states whose bits in mask have that parity."""


def tested_qubits(conditions: tuple[Condition, ...]) -> int:
    return union(mask for mask, _ in conditions)


class Rotation(Struct, frozen=True, array_like=True, tag=True):
    """exp(-i angle/2 P) where all conditions hold, and the identity elsewhere.

    P is the Pauli string (x, z) as in `PauliSum`, and may be diagonal or the identity. Flipping
    x changes no condition. The rotation is real if P has an odd number of Y.
    """

    x: int
    z: int
    conditions: tuple[Condition, ...]
    angle: int
    """An index into `LoweredCircuit.angles`. No two rotations share one."""


class Flip(Struct, frozen=True, array_like=True, tag=True):
    """X on `target` where all qubits in `controls` are 1: X, CX, CCX and so on."""

    target: int
    controls: int


class Sign(Struct, frozen=True, array_like=True, tag=True):
    """-1 where all `qubits` are 1: Z, CZ, CCZ and so on."""

    qubits: int


class Unitary(Struct, frozen=True, array_like=True, tag=True):
    """A constant matrix on one to four qubits, where all conditions (on other qubits) hold."""

    qubits: tuple[int, ...]
    matrix: Complexes
    conditions: tuple[Condition, ...] = ()


Operation: TypeAlias = Rotation | Flip | Sign | Unitary


class Superposition(Struct, frozen=True):
    """A state as distinct basis states, which are masks of qubits, and their amplitudes."""

    states: Ints = field(name="states")
    amplitudes: Complexes = field(name="amplitudes")

    @property
    def flips(self) -> list[int]:
        """A basis of the masks by which its states differ."""
        return Basis((self.states ^ self.states[0]).tolist()).vectors


class LoweredCircuit(Struct, frozen=True):
    """A circuit as `operations` on the basis state `initial`, and a global `phase`.

    Swaps are relabellings, moved to the front, so that at the end axis k is the user's qubit k.
    """

    qubits: int
    initial: int
    operations: tuple[Operation, ...]
    angles: tuple[Angle, ...]
    real: bool
    start_axes: tuple[int, ...]
    """The axis that holds each of the user's qubits at the start."""
    conserved: tuple[int, ...] = ()
    """Disjoint masks whose number of ones no operation changes, such as one spin's orbitals."""
    phase: Angle = 0.0
    """The circuit's state is exp(i phase) times the state that the operations make."""
    rounding: float = 0.0
    """A bound on the change of the state by the rounding errors that lowering removed."""
    drift: tuple[DriftTerm, ...] = ()
    """What that bound grows by at large angles."""
    start: Superposition | None = None
    """What the operations act on, if not just `initial`, which is then one of its states. Only
    the plan of a sector takes such a circuit."""
    hidden: float = 0.0
    """What `rounding` leaves out: the errors that rebuilding could not tell from its own."""

    @property
    def counted_qubits(self) -> int:
        """How many qubits belong to a conserved set."""
        return sum(self.conserved).bit_count()

    @property
    def start_flips(self) -> list[int]:
        return self.start.flips if self.start else []
