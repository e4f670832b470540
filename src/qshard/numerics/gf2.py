"""Linear algebra over GF(2). A vector is an integer mask, and so is a linear functional."""

from collections.abc import Iterable, Sequence


def dot(functional: int, vector: int) -> int:
    return (functional & vector).bit_count() & 1


class Basis:
    """Independent vectors in the order in which they were added, kept by Gaussian elimination."""

    def __init__(self, vectors: Iterable[int] = ()) -> None:
        self.vectors: list[int] = []
        self._rows: list[tuple[int, int]] = []
        self.extend(vectors)

    def __len__(self) -> int:
        return len(self.vectors)

    def __contains__(self, vector: int) -> bool:
        return not self.divide(vector)[0]

    def divide(self, vector: int) -> tuple[int, int]:
        """The part of `vector` that has no bit in `pivots`, and the coordinates of the rest."""
        coordinates = 0
        for row, combination in self._rows:
            if vector ^ row < vector:
                vector ^= row
                coordinates ^= combination
        return vector, coordinates

    def coordinates(self, vector: int) -> int:
        rest, coordinates = self.divide(vector)
        assert not rest
        return coordinates

    def add(self, vector: int) -> bool:
        """False, and no change, if `vector` is in the span already."""
        return bool(self.extend((vector,), len(self.vectors) + 1))

    def extend(self, vectors: Iterable[int], size: int = 64) -> list[int]:
        """Add vectors up to `size` in all, and return those that were added."""
        rows, kept, before = self._rows, self.vectors, len(self.vectors)
        for vector in vectors:  # `divide` is written out, since planning is mostly this.
            if len(kept) >= size:
                break
            rest, coordinates = vector, 1 << len(kept)
            for row, combination in rows:
                if (reduced := rest ^ row) < rest:
                    rest = reduced
                    coordinates ^= combination
            if rest:
                rows.append((rest, coordinates))
                kept.append(vector)
        return kept[before:]

    @property
    def rows(self) -> list[int]:
        """The same span, each row without the highest bits of those before it."""
        return [row for row, _ in self._rows]

    @property
    def pivots(self) -> int:
        """A mask of as many bits as there are vectors, which tell all members of the span apart."""
        return sum(1 << (row.bit_length() - 1) for row, _ in self._rows)


def combine(vectors: Sequence[int], coordinates: int) -> int:
    total = 0
    while coordinates:
        total ^= vectors[(coordinates & -coordinates).bit_length() - 1]
        coordinates &= coordinates - 1
    return total


def restrict(functional: int, vectors: Sequence[int]) -> int:
    """The functional in the coordinates that `vectors` define."""
    total = 0
    for each in reversed(vectors):
        total += total + ((functional & each).bit_count() & 1)
    return total


def null_space(vectors: Iterable[int], functionals: Iterable[int]) -> list[int]:
    """A basis of the part of the span on which all functionals vanish, in much the same order."""
    rest = list(vectors)
    for functional in functionals:
        pivot = next((vector for vector in rest if dot(functional, vector)), 0)
        rest = [each ^ pivot if dot(functional, each) else each for each in rest if each != pivot]
    return rest


def intersection(one: Iterable[int], other: Iterable[int]) -> list[int]:
    """A basis of the vectors that lie in both spans."""
    both = Basis([(vector << 64) | vector for vector in one] + [vector << 64 for vector in other])
    return [row for row in both.rows if not row >> 64]


def echelon_form(vectors: Iterable[int]) -> list[int]:
    """The span's one basis in which no vector has the highest bit of another, ascending."""
    rows: list[int] = []
    for row in sorted(Basis(vectors).rows):
        for lower in reversed(rows):
            row = min(row, row ^ lower)
        rows.append(row)
    return rows


def units(mask: int) -> list[int]:
    return [1 << bit for bit in range(mask.bit_length()) if (mask >> bit) & 1]


def union(vectors: Iterable[int]) -> int:
    total = 0
    for vector in vectors:
        total |= vector
    return total


def eliminate(
    conditions: Iterable[tuple[int, int]], bits: int
) -> tuple[list[tuple[int, int, int]], list[tuple[int, int]]]:
    """Equivalent (mask, value) parity conditions, in two lists.

    Each of the first comes with one of `bits` that it alone has. The second have none of `bits`.
    """
    solved: list[tuple[int, int, int]] = []
    rest = []
    for mask, value in conditions:
        for other, other_value, bit in solved:
            if mask & bit:
                mask, value = mask ^ other, value ^ other_value
        if mask & bits:
            pivot = 1 << ((mask & bits).bit_length() - 1)
            solved = [(m ^ mask, v ^ value, b) if m & pivot else (m, v, b) for m, v, b in solved]
            solved.append((mask, value, pivot))
        else:
            rest.append((mask, value))
    return solved, rest
