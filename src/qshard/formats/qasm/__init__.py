"""The unitary subset of OpenQASM 2 and 3."""
