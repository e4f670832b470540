"""A workload as the peers read it: plain gates and numbers, with no parser of qshard's between."""

from pathlib import Path

import msgspec
from msgspec import Struct


class Op(Struct, frozen=True, array_like=True):
    """A gate named as in OpenQASM. With a `parameter`, its one angle is that parameter."""

    name: str
    qubits: tuple[int, ...]
    angles: tuple[float, ...] = ()
    parameter: int | None = None


class Recipe(Struct):
    qubits: int
    ops: list[Op]
    params: list[float] = []
    terms: list[tuple[float, str, tuple[int, ...]]] = []
    """Coefficient, letters and qubits, unless the Hamiltonian is the FCIDUMP beside the recipe."""
    blocked: bool = False
    """All spin-up orbitals come first. Otherwise the spins alternate."""
    tapered: bool = False
    """Qubits are parities of the blocked orbitals, less the two that symmetry fixes."""

    def angles(self, op: Op) -> tuple[float, ...]:
        return op.angles if op.parameter is None else (self.params[op.parameter],)

    def save(self, folder: Path) -> None:
        (folder / "recipe.json").write_bytes(msgspec.json.encode(self))

    @classmethod
    def load(cls, folder: Path) -> "Recipe":
        return msgspec.json.decode((folder / "recipe.json").read_bytes(), type=cls)


class Timing(Struct):
    """One tool on one workload: how long it took, and what it answered."""

    tool: str
    seconds: float
    runs: int
    answer: list[float]
    """The energy and its gradient, or the real and imaginary parts of `probe_indices`."""
    phase_seconds: dict[str, float] = {}
    first_step_seconds: float | None = None
    """From the command to its first committed step."""


def probe_indices(qubits: int) -> list[int]:
    """The amplitudes that are compared after a circuit without a Hamiltonian."""
    return [0x9E3779B97F4A7C15 * k % (1 << qubits) for k in range(16)]
