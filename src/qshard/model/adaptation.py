"""What makes a circuit grow while it is trained (ADAPT-VQE): a pool of generators, and limits."""

import math
from collections.abc import Iterable
from functools import cached_property
from itertools import chain
from typing import TypeAlias

from msgspec import Struct, field
from msgspec.structs import force_setattr, replace

from qshard.arrays import Ints
from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Expression, linear_form, parameter
from qshard.model.numbers import whole_number

EXCITATIONS = (
    *("fermionic_single", "fermionic_double", "single_excitation", "double_excitation"),
    *("fermionic_single_imag", "fermionic_double_imag"),
)
ROTATIONS = ("pauli_rotation", "rx", "ry", "rz", "rxx", "ryy", "rzz", "rzx")
_PLATEAU = 1e-3

Layers: TypeAlias = tuple[Ints, ...]
"""The order of a circuit's generators, in parts. Each number is a place in the list of those
that were chosen."""


class AdaptLimits(Struct, frozen=True):
    """When a circuit stops growing, and by how much it grows in a round."""

    max_angles: int = field(name="max_angles", default=10_000)
    """The most parameters that are added."""
    pool_gradient: float = field(name="pool_gradient", default=1e-4)
    """The run has converged once the 2-norm of the pool's gradient is below this."""
    pool_gain: float = field(name="pool_gain", default=2e-5)
    """Or once all generators together are expected to lower the energy by less than this."""
    batch: int | None = field(name="batch", default=None)
    """Generators in a round. By default their number follows the expected gains."""

    def __post_init__(self) -> None:
        counts = {"the most angles": self.max_angles, "the batch": self.batch}
        for what, count in counts.items():
            if count is not None and not 1 <= whole_number(count, what) < 1 << 31:
                raise InputError(f"{what} must be from 1 to 2^31, not {count}")
        for what, limit in {"gradient": self.pool_gradient, "gain": self.pool_gain}.items():
            if not 0 <= limit < math.inf:
                raise InputError(f"the limit on the pool's {what} must be at least 0, not {limit}")
            force_setattr(self, f"pool_{what}", float(limit))  # 0 and 0.0 make the same problem.


class Adaptation(Struct, frozen=True, eq=False, dict=True, omit_defaults=True):
    """Each parameter of the `pool` is a generator: the gates whose angles are multiples of it."""

    pool: Circuit = field(name="pool")
    limits: AdaptLimits = field(name="limits")
    ceiling: float | None = field(name="ceiling", default=None)
    """An energy that the wanted state is known to lie below."""

    def limits_at(self, energy: float) -> AdaptLimits:
        """Above the ceiling, small slopes mean a plateau, so they end the growth much later."""
        if self.ceiling is None or energy <= self.ceiling:
            return self.limits
        gradient, gain = self.limits.pool_gradient * _PLATEAU, self.limits.pool_gain * _PLATEAU**2
        return replace(self.limits, pool_gradient=gradient, pool_gain=gain)

    @cached_property
    def terms(self) -> list[tuple[int, float]]:
        """For each gate of the pool, its generator and the factor in its angle."""
        return [_term(place, gate) for place, gate in enumerate(self.pool.gates)]

    @cached_property
    def members(self) -> list[list[int]]:
        """For each generator, the numbers of its gates in the pool."""
        members: list[list[int]] = [[] for _ in self.pool.parameters]
        for number, (generator, _) in enumerate(self.terms):
            members[generator].append(number)
        return members

    def grown(
        self, circuit: Circuit, generators: Iterable[int], layers: Layers | None = None
    ) -> Circuit:
        """Return `circuit` with these generators after it, each with a new parameter.

        The parameters are in the order of `generators`. So are the gates, without `layers`.
        """
        names, added = list(circuit.parameters), []
        for generator in generators:
            new = parameter(len(names))
            names.append(f"adapt{len(names)}_{self.pool.parameters[generator]}")
            added.append(
                [
                    replace(self.pool.gates[number], angles=(self.terms[number][1] * new,))
                    for number in self.members[generator]
                ]
            )
        if layers is not None:
            added = [added[place] for place in chain(*layers)]
        return Circuit(circuit.qubits, names, [*circuit.gates, *chain(*added)])


def _term(place: int, gate: Gate) -> tuple[int, float]:
    if gate.name not in EXCITATIONS + ROTATIONS or gate.controls:
        raise InputError(
            f"gate {place} of the pool is a {'controlled ' * bool(gate.controls)}{gate.name}, "
            f"and a pool can have {', '.join(EXCITATIONS + ROTATIONS)}"
        )
    match gate.angles[0]:  # A large pool has over 100,000 angles, nearly always of this form.
        case Expression("multiply", (float(factor), Expression("parameter", _, index))) if factor:
            return index, factor
    constant, atoms = linear_form(gate.angles[0])
    if constant or [atom.operator for atom in atoms] != ["parameter"]:
        raise InputError(
            f"the angle of the pool's gate {place} must be a multiple of one parameter"
        )
    ((atom, factor),) = atoms.items()
    return atom.index, factor
