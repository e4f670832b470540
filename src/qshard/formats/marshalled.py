"""Reads the part of Python's `marshal` format that OpenFermion's binary operators use.

`marshal.loads` trusts its input, and one flipped bit can make it crash the interpreter.
"""

import struct
from typing import Any

_MAY_BE_REFERRED_TO = 0x80
_MAX_DEPTH = 8
_UNFINISHED = object()
_BYTE, _INT, _SIZE = map(struct.Struct, ("B", "<i", "<I"))
_FLOAT, _COMPLEX = struct.Struct("<d"), struct.Struct("<2d")


def unmarshal(data: bytes) -> Any:
    """Tuples, dictionaries, text and numbers. Raises `ValueError` for anything else."""
    reader = _Unmarshaller(data)
    try:
        value = reader.value(0)
    except (struct.error, IndexError):
        raise ValueError("it ends early, or refers to a value that it lacks") from None
    if reader.place != len(data):
        raise ValueError("its end is not where its lengths say")
    return value


class _Unmarshaller:
    def __init__(self, data: bytes) -> None:
        self.place, self._data = 0, data
        self._known: list[Any] = []

    def value(self, depth: int) -> Any:
        code, number = self._data[self.place], len(self._known)
        self.place += 1
        if not code & _MAY_BE_REFERRED_TO:
            return self._of_type(chr(code), depth)
        self._known.append(_UNFINISHED)
        self._known[number] = self._of_type(chr(code - _MAY_BE_REFERRED_TO), depth)
        return self._known[number]

    def _of_type(self, code: str, depth: int) -> Any:
        if depth > _MAX_DEPTH:
            raise ValueError("it is nested too deeply")
        match code:
            case "r":
                if (known := self._known[self._take(_SIZE)[0]]) is _UNFINISHED:
                    raise ValueError("a value holds itself")
                return known
            case ")" | "(":
                (count,) = self._take(_BYTE if code == ")" else _SIZE)
                return tuple([self.value(depth + 1) for _ in range(count)])
            case "i" | "g":
                return self._take(_INT if code == "i" else _FLOAT)[0]
            case "y":
                return complex(*self._take(_COMPLEX))
            case "T" | "F":
                return code == "T"
            case "z" | "Z" | "a" | "A" | "u" | "t":
                (size,) = self._take(_BYTE if code in "zZ" else _SIZE)
                self.place += size
                return self._data[self.place - size : self.place].decode()
            case "{":
                return self._dictionary(depth + 1)
        raise ValueError(f"it holds a value of the type {code!r}")

    def _dictionary(self, depth: int) -> dict[Any, Any]:
        found = {}
        while self._data[self.place] != ord("0"):
            if (key := self.value(depth)) in found:
                raise ValueError("it holds a term twice")
            found[key] = self.value(depth)
        self.place += 1
        return found

    def _take(self, layout: struct.Struct) -> tuple[Any, ...]:
        self.place += layout.size
        return layout.unpack_from(self._data, self.place - layout.size)
