"""Prints gates.md from the gate table: python docs/make_gates.py > docs/reference/gates.md"""

from qshard.formats.qasm import library
from qshard.model.gates import GATES

INTRODUCTION = """\
# Gates

<!-- Made from the gate table by make_gates.py. -->

Angles are called a, b, c and d, in the order given. Bit patterns such as 01, and Pauli strings
such as ZX, list the gate's qubits from first to last. For signs, see
[Conventions](conventions.md).

Any gate can be inverted and given further controls, on 0 or on 1. In OpenQASM every gate can be
called without a definition, except those marked *Python*.

```python
from qshard.model.builder import CircuitBuilder

builder = CircuitBuilder(6)
theta = builder.parameter("theta")
builder.x(0).x(1).fermionic_double(2 * theta, 4, 5, 0, 1)
builder.pauli_rotation(theta / 3, 0, 2, 5, paulis="XZY", controls={3: 0})
circuit = builder.build()
```

| Gate | Qubits | Meaning |
| --- | --- | --- |
"""

LIBRARY_INTRODUCTION = """
## Other tools' gates

OpenQASM files can also call these without a definition.
"""
LIBRARIES = {
    "Braket": library.BRAKET_GATES,
    "Qiskit": library.QISKIT_GATES,
    "Quantinuum": library.QUANTINUUM_GATES,
}


def page() -> str:
    rows = []
    for name, row in GATES.items():
        call = f"{name}({', '.join('abcd'[: row.angles])})" if row.angles else name
        mark = " *Python*" if row.qubits is None or row.fermionic else ""
        rows.append(
            f"| `{call}`{mark} | {'any' if row.qubits is None else row.qubits} | {row.help} |\n"
        )
    rows.append(LIBRARY_INTRODUCTION)
    for maker, gates in LIBRARIES.items():
        rows.append(f"\n### {maker}\n\n```text\n")
        for name, text in gates.items():
            rows.append(f"gate {name}{'' if text[0] == '(' else ' '}{text}\n")
        rows.append("```\n")
    return INTRODUCTION + "".join(rows)


if __name__ == "__main__":
    print(page(), end="")
