"""Short displays of large objects, for IPython and notebooks. `repr` stays whole."""

from collections.abc import Mapping
from itertools import islice
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict

_MOST_ITEMS, _WIDEST = 6, 200


def show_briefly(value: Struct, printer: Any, _is_cycle: bool) -> None:
    """Print a line for each field that is set. A class takes this as its `_repr_pretty_`."""
    fields = {name: each for name, each in asdict(value).items() if each is not None}
    with printer.group(4, f"{type(value).__name__}(", ")"):
        for name, each in fields.items():
            printer.break_()
            printer.text(f"{name}={_brief(each)},")


def _brief(value: Any) -> str:
    if hasattr(value, "tolist") and hasattr(value, "shape"):
        if value.size > _MOST_ITEMS:
            return f"<{value.dtype} array of shape {value.shape}>"
        value = value.tolist()
    if isinstance(value, Mapping | list | tuple) and len(value) > _MOST_ITEMS:
        items = value.items() if isinstance(value, Mapping) else value
        text = f"<{len(value):,} items: {', '.join(map(repr, islice(items, 3)))}, ...>"
        return text if len(text) <= _WIDEST else f"<{len(value):,} items>"
    return text if len(text := repr(value)) <= _WIDEST else f"<{type(value).__name__}>"
