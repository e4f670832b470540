"""The comment in which a circuit's or its parameters' file records their spin order."""

import re

from qshard.errors import InputError
from qshard.model.spin_order import SpinOrder, agreed_order, checked_order

_COMMENT = re.compile(r"(?im)^[ \t]*(?:#|//)[ \t]*spin_order[ \t]*=[ \t]*(\w*)[ \t\r,;]*$")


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
