"""Emits one copy of a loop for each value that a small integer can have."""

from collections.abc import Iterable, Iterator
from typing import Any


def cases(builder: Any, value: Any, choices: Iterable[int]) -> Iterator[int]:
    """Yield each choice while the builder stands in its branch. Other values do nothing."""
    end = builder.append_basic_block("cases.end")
    switch = builder.switch(value, end)
    for choice in choices:
        branch = builder.append_basic_block(f"case.{choice}")
        switch.add_case(value.type(choice), branch)
        builder.position_at_end(branch)
        yield choice
        builder.branch(end)
    builder.position_at_end(end)
