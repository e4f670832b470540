"""OpenQASM text as a list of strings, and a cursor over it."""

import re
from itertools import islice

from qshard.errors import InputError

_IGNORED = re.compile(
    r'("[^"\n]*")|//[^\n]*|/\*.*?(?:\*/|(\Z))|^[ \t]*(?:#?pragma\b|@\w[\w.]*+(?=[^;\n]*$))[^\n]*',
    re.DOTALL | re.MULTILINE,
)
_TOKEN = re.compile(
    r"""[^\W\d]\w*|[][(),;]|(?:[0-9][0-9_]*\.?[0-9_]*|\.[0-9]+)(?:[eE][+-]?[0-9]+)?"""
    r"""|\$[0-9]+|->|\*\*|/\*|"[^"\n]*"|'[^'\n]*'|\S"""
)
END = "the end of the file"


class Tokens:
    def __init__(self, text: str) -> None:
        self._text = _IGNORED.sub(_blanked, text).replace("\N{MINUS SIGN}", "-")
        self.items: list[str] = [*_TOKEN.findall(self._text), END, END]
        self.place = 0

    def peek(self) -> str:
        return self.items[self.place]

    def take(self) -> str:
        token = self.items[self.place]
        if token is END:
            raise InputError("the file ends in the middle of a statement")
        self.place += 1
        return token

    def accept(self, token: str) -> bool:
        if self.items[self.place] != token:
            return False
        self.place += 1
        return True

    def expect(self, token: str) -> None:
        if self.items[self.place] != token:
            raise self.unexpected(repr(token))
        self.place += 1

    def name(self) -> str:
        if not self.peek().isidentifier():
            raise self.unexpected("a name")
        return self.take()

    def names(self) -> list[str]:
        """One or more, with commas between them."""
        names = [self.name()]
        while self.accept(",") and self.peek().isidentifier():
            names.append(self.take())
        return names

    def skip_block(self) -> None:
        """Past the next statement, or the next block in braces."""
        depth, token = 0, ""
        while True:
            previous, token = token, self.take()
            if token == "{" and previous in ("in", "["):  # A set, not a block.
                while self.take() != "}":
                    pass
                continue
            depth += (token == "{") - (token == "}")
            if depth <= 0 and token in (";", "}"):
                return

    def unexpected(self, wanted: str) -> InputError:
        found = self.peek()
        return InputError(
            f"expected {wanted}, but found {END if found is END else repr(found[:40])}"
        )

    def line(self) -> int:
        """Of the token taken last. A second scan finds it, so it costs nothing until asked."""
        last = next(islice(_TOKEN.finditer(self._text), max(self.place - 1, 0), None), None)
        return self._text.count("\n", 0, last.start() if last else 0) + 1


def _blanked(match: re.Match[str]) -> str:
    """Strings stay, and so does the opening of a comment that is never closed."""
    return match[1] or ("/*" if match[2] is not None else " " + "\n" * match[0].count("\n"))
