"""Loads a call's circuit, operator and parameters from files or objects, and checks them."""

import os
import re
from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import Literal, TypeAlias, cast

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike

from qshard import formats
from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes, Penalties
from qshard.arrays import Floats
from qshard.chemistry import (
    Molecule,
    SpinLattice,
    SpinOrder,
    jordan_wigner,
    reference_energy,
    reference_occupation,
)
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.foreign import from_fermionic, is_fermionic
from qshard.chemistry.hamiltonian_parts import repulsion_of
from qshard.chemistry.mapping import on_more_orbitals
from qshard.chemistry.spin_terms import order_of_interaction, order_of_molecular_terms, spin_changes
from qshard.errors import InputError
from qshard.formats.params import parameter_values
from qshard.formats.qasm.cirq_numbers import (
    TwoNumberingsError,
    has_line_qubits,
    named_qubits,
    require_unnamed,
)
from qshard.formats.text import read_bytes
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Circuit, checked_circuit, in_order_of
from qshard.model.meaning import Meaning
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.spin_order import agreed_order, in_spin_order, order_of_params
from qshard.paths import FilePath, local_path

CircuitLike: TypeAlias = Circuit | FilePath
OperatorLike: TypeAlias = PauliSum | Molecule | SpinLattice | FilePath
"""Or a fermionic operator that `from_fermionic` takes without a spin order."""
ParamsLike: TypeAlias = ArrayLike | Mapping[str, ArrayLike] | FilePath | None
"""Values in the order of declaration or by name, a file of either, or None for zeros."""
FitChecks: TypeAlias = Literal["all", "order", "width", "none"]
"""How a circuit is checked against a molecule. Each includes those after it."""

_PROGRAM_TEXT = re.compile(r"[;\n\]]")


def load_circuit(source: CircuitLike) -> Circuit:
    if isinstance(source, Circuit):
        return checked_circuit(source)
    if isinstance(source, CircuitBuilder):
        raise InputError("expected a Circuit, not a CircuitBuilder; call its build() first")
    return formats.read_circuit(_path(source, "Circuit", "parse_qasm"))


def load_circuit_for(source: CircuitLike, *operators: OperatorLike | None) -> Circuit:
    """Load a circuit. Beside operators that Cirq printed, its export has Cirq's qubit numbers."""
    given = [each for each in operators if each is not None]
    try:
        circuit = load_circuit(source)
    except TwoNumberingsError:
        if isinstance(source, Circuit) or not (given and all(map(_is_from_cirq, given))):
            raise
        return formats.read_circuit(source, cirq_numbers=True)
    check_named_qubits(source, *given)
    return circuit


def check_named_qubits(source: object, *operators: OperatorLike | None) -> None:
    """Refuse Cirq's numbers where its export has named qubits. A `source` may have parameters."""
    source = source[0] if isinstance(source, tuple) else source
    if names := _is_file(source) and named_qubits(read_bytes(cast(FilePath, source))):
        for each in filter(_is_file, operators):
            require_unnamed(names, read_bytes(cast(FilePath, each)), str(source))


def _is_file(source: object) -> bool:
    """Tell whether it names a file that can be read twice, unlike a pipe."""
    return isinstance(source, str | PathLike) and os.path.isfile(local_path(source))  # noqa: PTH113


def load_sampled(source: CircuitLike) -> Circuit:
    """Load a circuit of which only samples are wanted. Classical bits need no qubit's number."""
    try:
        return load_circuit(source)
    except TwoNumberingsError:
        assert not isinstance(source, Circuit)
        if not (circuit := formats.read_circuit(source, cirq_numbers=False)).readout:
            raise
        return circuit


def _is_from_cirq(operator: OperatorLike) -> bool:
    return isinstance(operator, str | PathLike) and has_line_qubits(read_bytes(operator))


def load_operator(source: OperatorLike, spin_order: SpinOrder, sites: int = 0) -> PauliSum:
    """Load an operator on qubits. A molecule's orbitals are the first of a state's `sites`."""
    content = read_operator(source)
    if not isinstance(content, Molecule):
        return content
    if spin_order == "blocked" and 0 < sites < content.orbitals:
        raise InputError(f"the state has {sites} orbitals, but the molecule {content.orbitals}")
    terms = jordan_wigner(content, spin_order)
    return on_more_orbitals(terms, spin_order, content.orbitals, sites)


def check_width(circuit: Circuit, molecule: Molecule) -> None:
    """Refuse a molecule that is wider than the circuit, and warn of a narrower one."""
    sizes = (
        f"the circuit has {circuit.qubits} qubits, but the molecule's {molecule.orbitals} "
        f"orbitals need {molecule.qubits}"
    )
    if circuit.qubits < molecule.qubits:
        raise InputError(sizes)
    if (sites := circuit.meaning.sites) > molecule.orbitals:
        log.warning("warning: %s. Those are the first of the state's %d orbitals.", sizes, sites)
    elif circuit.qubits > molecule.qubits:
        log.warning("warning: %s. Only the first %d are measured.", sizes, molecule.qubits)


def read_operator(source: OperatorLike) -> PauliSum | Molecule:
    if isinstance(source, PauliSum):
        return source.checked()
    if isinstance(source, Molecule):
        return source
    if isinstance(source, SpinLattice):
        return source.hamiltonian.checked()
    if is_fermionic(source):
        return from_fermionic(source)
    return formats.read_operator_or_molecule(
        _path(source, "PauliSum or Molecule", "parse_operator")
    )


def load_problem(
    circuit: CircuitLike,
    hamiltonian: OperatorLike,
    stated_order: SpinOrder | None,
    penalties: Penalties | None = None,
    *,
    checks: FitChecks = "all",
    params: Floats | None = None,
) -> Problem:
    """A molecule's electrons and spin order go into the problem's notes."""
    loaded, content = load_circuit(circuit), read_operator(hamiltonian)
    known_order = loaded.spin_order_under(stated_order)
    spin_order = known_order or "interleaved"
    loaded = loaded.with_meaning(_meaning_under(loaded, content, stated_order))
    if isinstance(content, Molecule) and checks != "none":
        check_width(loaded, content)
    operator = load_operator(content, spin_order, sites := loaded.meaning.sites)
    if not isinstance(content, Molecule):
        if penalties:
            raise InputError("penalties need the electron count, so give an FCIDUMP or a molecule")
        if known_order and not stated_order:
            shown = order_of_molecular_terms(operator, loaded.qubits)
            agreed_order({"the circuit or its parameters": known_order, "the operator": shown})
        is_spins = isinstance(hamiltonian, SpinLattice)
        return Problem(
            loaded.with_spin_order(known_order),
            operator,
            notes=ChemistryNotes(spin_sites=True, on_sites=True).stored() if is_spins else {},
        )
    if checks in ("all", "order"):
        from qshard.compiler.circuit_fit import check_circuit_fits  # It needs Numba.

        check_circuit_fits(loaded, content, stated_order, params, any_electrons=checks != "all")
    if penalties:
        if sites > content.orbitals and spin_order == "blocked":
            raise InputError(f"penalties need a molecule with all the state's {sites} orbitals")
        operator += penalties.operator(content, spin_order)
    sector = content.orbitals, content.electrons, spin_order, content.restricted
    notes = ChemistryNotes(*sector, bool(content.spinors), penalties=penalties or Penalties())
    axial = axial_momentum(content) if notes.penalties.lz else None
    notes = replace(notes, on_sites=content.on_sites, axial=axial)
    return Problem(loaded.with_spin_order(spin_order), operator, notes=notes.stored())


def _meaning_under(
    circuit: Circuit, hamiltonian: PauliSum | Molecule, stated: SpinOrder | None
) -> Meaning:
    """Add a stated order. Gates suit any orbitals, so a molecule says which they act on now.

    In interleaved order it may take ancillas for further ones.
    """
    meaning = circuit.meaning
    if stated:
        meaning = replace(meaning.in_order(stated), kind="electrons")
    if isinstance(hamiltonian, Molecule):
        if meaning.sites and meaning.spin_order != "blocked":
            meaning = replace(meaning, sites=max(meaning.sites, hamiltonian.orbitals))
    elif earlier := meaning.evidence and meaning.evidence.interaction:
        sites = circuit.qubits // 2
        shown = order_of_interaction(hamiltonian, sites, spin_changes(hamiltonian, sites))
        if shown not in (None, earlier):
            return Meaning()  # All of it was read from terms that the circuit has left behind.
    is_summed = meaning.orbitals in ("restricted", "shared")
    if isinstance(hamiltonian, Molecule) or (is_summed and len(repulsion_of(hamiltonian).x)):
        return replace(meaning, orbitals=None, are_orbitals_stated=False)
    return meaning


def load_state(
    circuit: CircuitLike,
    hamiltonian: OperatorLike,
    params: ParamsLike,
    stated_order: SpinOrder | None,
) -> tuple[Problem, Floats]:
    """Load a problem with the parameters at which it is measured, which may show its spin order."""
    loaded, values = load_point(circuit, params)
    return load_problem(loaded, hamiltonian, stated_order, params=values), values


def load_point(circuit: CircuitLike, params: ParamsLike) -> tuple[Circuit, Floats]:
    """Load a circuit and its values. The circuit takes over the spin order that they carry."""
    loaded = load_circuit(circuit)
    values = load_params(params, loaded)
    return in_order_of(loaded, values), values


def show_reference(molecule: Molecule) -> None:
    alpha, beta = (
        ",".join(map(str, filled)) or "none" for filled in reference_occupation(molecule)
    )
    if molecule.spinors:
        log.info("%d electrons in %d spinors", sum(molecule.electrons), molecule.qubits)
        log.info("Reference energy %.10f", reference_energy(molecule))
        return
    log.info("%d+%d electrons in %d orbitals", *molecule.electrons, molecule.orbitals)
    log.info(
        "Reference energy %.10f, with orbitals %s filled (counting from 0)",
        reference_energy(molecule),
        alpha if alpha == beta else f"{alpha} / {beta}",
    )


def load_params(source: ParamsLike, circuit: Circuit) -> Floats:
    names = circuit.parameters
    if source is None:
        if names:
            log.info("No parameters were given, so all %d are 0.", len(names))
        return np.zeros(len(names))
    if isinstance(source, str | PathLike):
        values, origin = formats.read_params(source, names), f"{source} holds"
    else:
        values = in_spin_order(parameter_values(source, names), order_of_params(source))
        origin = "got"
    if len(values) != len(names):
        raise InputError(f"{origin} {len(values)} values, but the circuit has {len(names)} inputs")
    return values


def _path(source: FilePath, kind: str, parser: str) -> Path:
    if not isinstance(source, str | PathLike):
        raise InputError(
            f"expected a path or a qshard.{kind}, not a {type(source).__name__}; "
            "qshard.adapters converts other libraries' objects"
        )
    path = local_path(source)
    if isinstance(source, str) and _PROGRAM_TEXT.search(source) and not os.path.exists(path):  # noqa: PTH110
        raise InputError(
            f"a string is taken as a path, and {source[:40]!r} is no file; "
            f"qshard.formats.{parser} reads text"
        )
    return Path(path)
