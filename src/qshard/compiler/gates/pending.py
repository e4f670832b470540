"""The queue of operations that a search has not scheduled yet."""

import numpy as np
from msgspec import Struct

from qshard.arrays import Ints


class Pending(Struct, frozen=True):
    """An ascending queue of row numbers, whose size in memory does not depend on its length.

    A search keeps many queues, and takes rows only near their fronts. So a queue lists only the
    rows that were overtaken. After taking 0, 1 and 4 from 1,000 rows, `front` is [2, 3, 5].
    """

    front: Ints
    """The overtaken rows, and then the row from which all up to `end` are pending."""
    end: int

    @classmethod
    def all_of(cls, count: int) -> "Pending":
        return cls(np.zeros(1, np.int64), count)

    def __len__(self) -> int:
        return len(self.front) - 1 + self.end - int(self.front[-1])

    def first(self, count: int) -> Ints:
        start = self.front[-1]
        return np.append(self.front[:-1], np.arange(start, min(start + count, self.end)))[:count]

    def without(self, rows: Ints) -> "Pending":
        start = self.front[-1]
        front = np.append(self.front[:-1], np.arange(start, rows.max(initial=start - 1) + 2))
        return Pending(np.delete(front, np.searchsorted(front, rows)), self.end)

    def work_left(self) -> tuple[int, int]:
        """Return the order of a beam: the fewest rows left, and then those latest in the table."""
        start = int(self.front[-1])
        row_sum = int(self.front[:-1].sum()) + (start + self.end - 1) * (self.end - start) // 2
        return len(self), -row_sum
