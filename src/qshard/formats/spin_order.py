"""The comment in which a circuit's or its parameters' file records their spin order, and more."""

import re

import msgspec
from msgspec.structs import replace

from qshard.errors import InputError
from qshard.model.meaning import Meaning
from qshard.model.spin_order import SpinOrder, agreed_order, checked_order

_COMMENT = re.compile(r"(?im)^[ \t]*(?:#|//)[ \t]*spin_order[ \t]*=[ \t]*(\w*)[ \t\r,;]*$")
_MEANING = re.compile(r"(?m)^[ \t]*//[ \t]*qshard_meaning=(.*)$")


def meaning_comments(meaning: Meaning) -> list[str]:
    """Write the lines of OpenQASM that record a spin order, and what that alone does not say."""
    lines, rest = order_comment("//", meaning.spin_order), replace(meaning, spin_order=None)
    if meaning == Meaning().in_order(meaning.spin_order):
        return lines
    return [*lines, f"// qshard_meaning={msgspec.json.encode(rest).decode()}"]


def recorded_meaning(text: str, source: object, qubits: int) -> Meaning:
    """Read those lines. Without its spin order, a file says nothing else of electrons either."""
    order = recorded_order(text, source)
    if not (found := _MEANING.search(text)):
        return Meaning().in_order(order)
    try:
        meaning = msgspec.json.decode(found[1], type=Meaning)
    except msgspec.DecodeError as error:
        raise InputError(f"{source}: the comment qshard_meaning is damaged: {error}") from None
    if not 0 <= 2 * meaning.sites <= qubits:
        raise InputError(
            f"{source}: its comment qshard_meaning has {meaning.sites} orbitals, which {qubits} "
            "qubits cannot hold. Delete that line"
        )
    if meaning.kind == "electrons" and not order:
        return Meaning()
    return replace(meaning, spin_order=order)


def order_comment(sign: str, order: SpinOrder | None) -> list[str]:
    """Write the line that records an order, after the format's sign for a comment."""
    return [f"{sign} spin_order={order}"] if order else []


def recorded_order(text: str, source: object) -> SpinOrder | None:
    """Read the order that a file's comments record, if they do."""
    try:
        orders = [checked_order(word.lower()) for word in _COMMENT.findall(text)]
        return agreed_order({f"comment {k}": order for k, order in enumerate(orders, 1)})
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def without_order(text: str) -> str:
    """Empty the lines that record an order."""
    return _COMMENT.sub("", text)
