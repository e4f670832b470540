"""Hamiltonian files, told apart by their content."""

from qshard.chemistry.mapping import jordan_wigner
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.formats.fcidump import is_fcidump, parse_fcidump
from qshard.formats.openfermion import parse_operator
from qshard.formats.text import FilePath, read_text
from qshard.model.pauli import PauliSum


def read_operator_or_molecule(path: FilePath) -> PauliSum | Molecule:
    """OpenFermion text or an FCIDUMP, gzipped or not."""
    text = read_text(path)
    return (parse_fcidump if is_fcidump(text) else parse_operator)(text, str(path))


def read_hamiltonian(path: FilePath, spin_order: SpinOrder = "interleaved") -> PauliSum:
    """An FCIDUMP is mapped by Jordan-Wigner in `spin_order`."""
    content = read_operator_or_molecule(path)
    return jordan_wigner(content, spin_order) if isinstance(content, Molecule) else content


def read_molecule(path: FilePath) -> Molecule | None:
    """None unless the file is an FCIDUMP."""
    text = read_text(path)
    return parse_fcidump(text, str(path)) if is_fcidump(text) else None
