"""The tables and kernel calls of an operator's passes."""
