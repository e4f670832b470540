"""Starts a circuit from several determinants."""

from itertools import dropwhile, takewhile
from typing import cast

import numpy as np

from qshard.api.inputs import CircuitLike, load_circuit
from qshard.chemistry import Molecule, SpinLattice, SpinOrder
from qshard.chemistry.determinants import Determinants, reference_flips, without_reference
from qshard.errors import InputError
from qshard.formats import parse_qasm, write_qasm
from qshard.formats.determinants import DeterminantsLike, load_determinants
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES
from qshard.model.pauli import PauliSum

_OTHER_START = (
    "the circuit begins with a rotation by a fixed angle, or with other fixed gates, which may be "
    "a start of other determinants. If so, give the circuit without that start. To keep the gates, "
    "make their angles inputs, or, if they conserve electrons, leave out the X gates. In Python, "
    "start_from(determinants, Circuit(qubits)).compose(gates) keeps any gates"
)
_ROUNDED_ANGLE = 1e-4
_GATES_OF_STARTS = "gphase", "p", "cp", "x", "cx", "ry", "cry"
"""As they are made, or read back from OpenQASM."""


def start_from(
    determinants: DeterminantsLike | None,
    circuit: CircuitLike,
    spin_order: SpinOrder = "interleaved",
) -> Circuit:
    """The circuit with these determinants in place of the X gates that make its reference.

    They are a file, a mapping such as {"2200": 0.9, "2020": -0.3}, or the result of PySCF's
    `large_ci`, whose signs they have. They are normalised. None leaves the circuit as it is.
    """
    return start_for(None, determinants, circuit, spin_order)


def start_for(
    hamiltonian: PauliSum | Molecule | None,
    determinants: DeterminantsLike | None,
    circuit: CircuitLike,
    spin_order: SpinOrder | None,
    *,
    is_trial: bool = False,
) -> Circuit:
    """As `start_from`, but qubits beyond those of a molecule are no orbitals.

    Unless the order `is_trial`, it is checked against the circuit.
    """
    loaded = load_circuit(circuit)
    if determinants is None:
        return loaded
    orbitals = hamiltonian.orbitals if isinstance(hamiltonian, Molecule) else None
    start = load_determinants(determinants, loaded.qubits, spin_order or "interleaved", orbitals)
    if not reference_flips(loaded):
        _refuse_a_hidden_reference(loaded, start.states[0].bit_count())
    elif _begins_with_superposition(loaded.gates):
        if _has_this_start(loaded, start):
            return loaded
        if _has_move_of_a_start(loaded.gates):
            raise InputError(_OTHER_START)
    _refuse_a_prepared_start(loaded, start)
    if isinstance(hamiltonian, Molecule) and not is_trial:
        from qshard.api.circuit_fit import check_order_without_start  # It needs Numba.

        check_order_without_start(loaded, hamiltonian, spin_order)
    return start.before(loaded)


def _has_this_start(circuit: Circuit, start: Determinants) -> bool:
    """Tell whether the circuit begins with the gates of this start, and of no longer one."""
    alone = start.before(Circuit(circuit.qubits))
    for gates in alone.gates, parse_qasm(write_qasm(alone)).gates:
        if circuit.gates[: len(gates)] == gates and len(start.states) > 1:
            rest = circuit.gates[len(gates) :]
            return not (_begins_with_superposition(rest) and _has_move_of_a_start(rest))
    return False


def _begins_with_superposition(gates: list[Gate]) -> bool:
    """Tell whether X gates, CX gates and a controlled RY by a fixed angle come first."""
    rest = dropwhile(lambda x: x.name in ("x", "gphase") and not x.controls, gates)
    for place, gate in enumerate(rest):
        if gate.name not in ("x", "cx"):
            is_turn = gate.name == "cry" or (gate.name == "ry" and bool(gate.controls))
            return place > 0 and is_turn and isinstance(gate.angles[0], float)
    return False


def _has_move_of_a_start(gates: list[Gate]) -> bool:
    """Tell whether the first fixed gates hold a rotation like those of `superposition_gates`."""
    gates = list(takewhile(lambda x: x.name in _GATES_OF_STARTS and x.is_constant, gates))
    wires = [(*dict(gate.controls), *gate.qubits) for gate in gates]
    flips = [each if g.name in ("x", "cx") else () for g, each in zip(gates, wires, strict=True)]
    for place, gate in enumerate(gates):
        if gate.name in ("ry", "cry") and gate.angles[0]:
            *controls, target = wires[place]
            frame = [(target, control) for control in controls]
            if any(flips[place - k : place] == frame[:k] for k in range(1, len(frame) + 1)):
                return True
    return False


def _flipped_qubits(circuit: Circuit) -> int:
    """How many are turned to 1 by the fixed one-qubit gates with which they begin."""
    states = dict.fromkeys(range(circuit.qubits), np.array([1, 0], complex))
    flipped = 0
    for gate in circuit.gates:
        if not states:
            break
        is_single = len(gate.qubits) == 1 and not gate.controls
        if is_single and gate.qubits[0] in states and gate.is_constant:
            matrix = GATES[gate.name].matrix(gate, cast(tuple[float, ...], gate.angles))
            state = (matrix.conj().T if gate.inverse else matrix) @ states.pop(gate.qubits[0])
            if abs(state[0]) < _ROUNDED_ANGLE:
                flipped += 1
            else:
                states[gate.qubits[0]] = state
        else:
            for qubit in *gate.qubits, *dict(gate.controls):
                states.pop(qubit, None)
    return flipped


def _refuse_a_hidden_reference(circuit: Circuit, electrons: int) -> None:
    """Its gates would act on the determinants, instead of giving way to them."""
    from qshard.compiler.lowering.lower import lower  # It needs Numba.

    lowered = lower(circuit)
    made = (lowered.initial & sum(lowered.conserved)).bit_count()
    if lowered.counted_qubits < circuit.qubits and made != electrons:
        made = electrons if _flipped_qubits(circuit) == electrons else 0
    if made:
        raise InputError(
            f"the circuit fills {made} of its qubits itself, but not by X gates at its very "
            "start, so the determinants cannot take their place. Begin it with one X gate for "
            "each electron, or leave its reference out"
        )


def _refuse_a_prepared_start(circuit: Circuit, start: Determinants) -> None:
    from qshard.compiler.lowering.starts.sparse_state import SparseState
    from qshard.compiler.prepared_start import (  # It needs Numba.
        is_bound_ansatz,
        may_prepare_determinants,
    )

    if not may_prepare_determinants(circuit):
        return
    state = SparseState(np.array(start.states), np.array(start.amplitudes, complex))
    if not is_bound_ansatz(circuit, without_reference(circuit), state):
        raise InputError(_OTHER_START)


def start_of_system(
    determinants: DeterminantsLike | None,
    system: Molecule | SpinLattice,
    ansatz: str,
    spin_order: SpinOrder,
) -> tuple[Determinants | None, Molecule | SpinLattice]:
    """The start, and the system with the heaviest determinant as its reference."""
    if determinants is None:
        return None, system
    if ansatz == "hva":
        raise InputError("hva prepares its own start; with determinants, choose another --ansatz")
    start = load_determinants(determinants, system.qubits, spin_order)
    if isinstance(system, SpinLattice):
        if (count := start.states[0].bit_count()) != system.down:
            raise InputError(f"the start has {count} spins down, and the lattice {system.down}")
        return start, system
    up, down = start.occupation(system.orbitals, spin_order)
    counts = len(up), len(down)
    if counts != system.electrons and not (system.spinors and sum(counts) == sum(system.electrons)):
        raise InputError(
            "the determinants have {}+{} electrons, and the molecule has {}+{} in its {} active "
            "orbitals".format(*counts, *system.electrons, system.orbitals)
        )
    molecule = system.with_occupation(up, down)
    if system.target.irrep is not None and molecule.target.irrep is None:
        raise InputError("the heaviest determinant does not have the symmetry that was asked for")
    return start, molecule
