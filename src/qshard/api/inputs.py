"""Each input may be a file or an object. Both are checked before any rank sees them."""

from collections.abc import Mapping
from os import PathLike
from pathlib import Path
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from qshard import formats
from qshard.api.connection import FilePath, log
from qshard.api.notes import Notes, Penalties
from qshard.arrays import Floats
from qshard.chemistry import (
    Molecule,
    SpinOrder,
    jordan_wigner,
    reference_energy,
    reference_occupation,
)
from qshard.errors import InputError
from qshard.model.builder import validate
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem

CircuitLike: TypeAlias = Circuit | FilePath
OperatorLike: TypeAlias = PauliSum | Molecule | FilePath
ParamsLike: TypeAlias = ArrayLike | Mapping[str, float] | FilePath | None
"""Values in the order of declaration or by name, a file with one a line, or None for zeros."""


def load_circuit(source: CircuitLike) -> Circuit:
    if isinstance(source, Circuit):
        validate(source)
        return source
    return formats.read_circuit(_path(source, "Circuit"))


def load_operator(source: OperatorLike, spin_order: SpinOrder) -> PauliSum:
    content = read_operator(source)
    return jordan_wigner(content, spin_order) if isinstance(content, Molecule) else content


def read_operator(source: OperatorLike) -> PauliSum | Molecule:
    if isinstance(source, PauliSum | Molecule):
        return source
    return formats.read_operator_or_molecule(_path(source, "PauliSum or Molecule"))


def load_problem(
    circuit: CircuitLike,
    hamiltonian: OperatorLike,
    spin_order: SpinOrder,
    penalties: Penalties | None = None,
) -> Problem:
    """A molecule's electrons and spin order go into the problem's notes."""
    loaded, content = load_circuit(circuit), read_operator(hamiltonian)
    operator = load_operator(content, spin_order)
    if not isinstance(content, Molecule):
        if penalties:
            raise InputError("penalties need the electron count, so give an FCIDUMP or a molecule")
        return Problem(loaded, operator)
    if penalties:
        operator += penalties.operator(content, spin_order)
    sector = content.orbitals, content.electrons, spin_order, content.restricted
    return Problem(loaded, operator, notes=Notes(*sector, penalties or Penalties()).stored())


def show_reference(molecule: Molecule) -> None:
    alpha, beta = (
        ",".join(map(str, filled)) or "none" for filled in reference_occupation(molecule)
    )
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
        values, origin = formats.read_params(Path(source)), f"{source} holds"
    else:
        values = _numbers(_in_order(source, names) if isinstance(source, Mapping) else source)
        origin = "got"
    if len(values) != len(names):
        raise InputError(f"{origin} {len(values)} values, but the circuit has {len(names)} inputs")
    return values


def _in_order(values: Mapping[str, float], names: list[str]) -> list[float]:
    for wrong, what in (
        (set(values) - set(names), "no such input"),
        (set(names) - set(values), "no value"),
    ):
        if wrong:
            raise InputError(f"there is {what} for the parameter {min(map(str, wrong))!r}")
    return [values[name] for name in names]


def _numbers(source: ArrayLike) -> Floats:
    try:
        values: Floats = np.asarray(source).astype(np.float64, casting="same_kind")
    except (TypeError, ValueError) as error:
        raise InputError(f"parameters must be real numbers: {error}") from None
    if values.ndim != 1:
        raise InputError(f"parameters must be a flat list, not of shape {values.shape}")
    if not np.isfinite(values).all():
        raise InputError(f"parameter {np.argmin(np.isfinite(values))} is not a finite number")
    return values


def _path(source: FilePath, kind: str) -> Path:
    if not isinstance(source, str | PathLike):
        raise InputError(
            f"expected a path or a qshard.{kind}, not a {type(source).__name__}; "
            "qshard.adapters converts other libraries' objects"
        )
    return Path(source)
