"""Names the points of a sweep, and finds the runs that they have from earlier, other lists."""

import os
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from qshard.errors import InputError
from qshard.formats.lattices import is_lattice

_LONGEST = 48
_EXTENSION = re.compile(r"\.[A-Za-z]\w*$")
_MOST_DECIMALS = 6


class Label(NamedTuple):
    """A point's name, and those that another list of points may have given to its run."""

    name: str
    aliases: tuple[str, ...] = ()
    among: int = 0
    """The number of positions, if its run may also be named by any of them."""

    def names(self) -> Iterator[str]:
        yield self.name
        yield from self.aliases
        yield from map(str, range(self.among))

    def widened(self, has_run: Callable[["Label"], bool]) -> "Label":
        """Add the further positions that have runs, and enough free ones for all new points."""
        among = self.among
        while among and has_run(Label(str(among))):
            among += 1
        return self._replace(among=among and among + self.among)


def labelled(sources: Iterable[Any] | Mapping[Any, Any]) -> dict[Label, Any]:
    """By key, or by the name of a file, lattice or bundled molecule, or else by position."""
    if isinstance(sources, str | os.PathLike) or not isinstance(sources, Iterable):
        sources = [sources]
    if isinstance(sources, Mapping):
        values, labels = list(sources.values()), list(map(_of_key, sources))
    else:
        labels = _of_sources(values := list(sources))
    if not values:
        raise InputError("the sweep has no point")
    if len({each.name for each in labels}) < len(labels):
        raise InputError("two points have the same label. Labels keep letters, digits and _ . + -")
    return dict(zip(labels, values, strict=True))


def run_names(
    candidates: Sequence[Callable[[], Iterator[str]]],
    exists: Callable[[str], bool],
    holds: Callable[[str, int], bool],
) -> list[str]:
    """For each point, the first of its names whose run `holds` it, or else a name that is left.

    No point takes a run that holds the point whose own name it has.
    """
    found: dict[int, str] = {}
    taken, owns = set[str](), [next(names()) for names in candidates]
    owners = {own: point for point, own in enumerate(owns)}

    def is_for(name: str, point: int) -> bool:
        owner = owners.get(name, point)
        return holds(name, point) and (owner == point or not holds(name, owner))

    for point, names in enumerate(candidates):
        own, *others = dict.fromkeys(names())
        if others := [*filter(exists, others)]:
            free = (x for x in (own, *others) if x not in taken and exists(x))
            if name := next((x for x in free if is_for(x, point)), None):
                found[point] = name
                taken.add(name)
    found |= {k: own for k, own in enumerate(owns) if k not in found and own not in taken}
    taken.update(found.values())
    for point, names in enumerate(candidates):
        if point not in found:
            unused = (x for x in names() if x not in taken and not exists(x))
            found[point] = next(unused, owns[point] + "_")
            taken.add(found[point])
    return [found[point] for point in range(len(candidates))]


def _safe(text: str) -> str:
    return re.sub(r"[^A-Za-z0-9_.+-]+|^\.|^$", "_", text[-_LONGEST:])


def _of_key(key: object) -> Label:
    """A number may have been written with other zeros at its end."""
    if isinstance(key, Label):
        return key
    if not re.fullmatch(r"-?\d+\.?\d*", text := str(key)):
        return Label(_safe(text))
    spellings = (f"{float(text):.{decimals}f}" for decimals in range(_MOST_DECIMALS))
    return Label(_safe(text), tuple(x for x in spellings if float(x) == float(text)))


def _of_sources(sources: list[Any]) -> list[Label]:
    """Each takes the first of its names that no other has."""
    choices = [[*map(_safe, _names_of(each))] for each in sources]
    uses = Counter(name for names in choices for name in set(names))
    uses.update(str(place) for place, names in enumerate(choices) if not names)
    labels = []
    for place, (source, names) in enumerate(zip(sources, choices, strict=True)):
        name = next((each for each in names if uses[each] == 1), str(place))
        earlier = (*names, _safe(Path(source).stem), str(place)) if names else ()
        labels.append(Label(name, earlier, len(sources) * (name == str(place))))
    return labels


def _names_of(source: object) -> list[str]:
    if not isinstance(source, str | os.PathLike):
        return []
    if is_lattice(text := os.fspath(source)):
        return [text]
    return [] if len(text.split()) > 3 else [_EXTENSION.sub("", Path(text).name), text]
