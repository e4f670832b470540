"""Names the format of a file from its start, so that a refusal can say what the file is."""

import re

NUMPY_ARRAY = "a NumPy array"
ZIP_ARCHIVE = "a zip archive, such as a NumPy .npz file or a PyTorch checkpoint"
OPENFERMION_BINARY = "an operator in OpenFermion's binary format"
OPENQASM = "an OpenQASM circuit"
FCIDUMP = "an FCIDUMP"
OPERATOR = "an operator"
JSON = "JSON"
_GEOMETRY = "a geometry in XYZ format, which `qshard solve` reads"

_BINARY_FORMATS = {
    rb"\x93NUMPY": NUMPY_ARRAY,
    rb"PK\x03\x04": ZIP_ARCHIVE,
    rb"[\xa9)]\x02..[A-Za-z]+Operator": OPENFERMION_BINARY,
    rb"\x80[\x02-\x05]": "a Python pickle, which is never loaded because it can run code",
    rb"\x89HDF": "HDF5 data, such as OpenFermion's MolecularData or a PySCF checkpoint",
    rb"QISKIT[\x00-\x1f]": "a circuit in Qiskit's QPY format; qiskit.qasm3.dump writes OpenQASM",
    rb"BZh[1-9]1AY": "data compressed by bzip2; unpack it, or use gzip",
    rb"\xfd7zXZ": "data compressed by xz; unpack it, or use gzip",
    rb"\x28\xb5\x2f\xfd": "data compressed by zstd; unpack it, or use gzip",
}
_TEXT_FORMATS = {
    r"\Aversion https://git-lfs": "a Git LFS pointer and not the data; run `git lfs pull`",
    r"\A\s*<(?:!doctype html|html)": "a web page; download the raw file",
    r'\A\s*(?:\[\s*)?\{\s*"': JSON,
    r"^\s*(?:OPENQASM\s+\d|qreg\s|qubit\s*\[)": OPENQASM,
    r"^\s*[&$]FCI\b": FCIDUMP,
    r"\b(?:cre|des)_[ab]\(\d": "ffsim's FermionOperator, which only `from_fermionic` can map",
    r"\A\s*(?:\w+Operator\s*:|SparsePauliOp)|\[[XYZ]\d+[\] ]": OPERATOR,
    r"\A\s*\d+\s*\n[^\n]*\n\s*[A-Z][a-z]?(?:\s+-?\d[\d.]*){3}": _GEOMETRY,
    r"^(?:DECLARE \w+ BIT|CNOT \d+ \d+$)": "a circuit in Quil or Stim format",
}
_START = 2000


def describe_bytes(data: bytes) -> str | None:
    """The binary format that `data` is in, if it is a known one."""
    found = (name for start, name in _BINARY_FORMATS.items() if re.match(start, data, re.DOTALL))
    return next(found, None)


def describe_text(text: str) -> str | None:
    """What `text` holds, if its start shows that."""
    start, flags = text[:_START], re.IGNORECASE | re.MULTILINE
    return next(
        (name for sign, name in _TEXT_FORMATS.items() if re.search(sign, start, flags)), None
    )
