"""What a rank keeps of the forward sweep: copies of psi, and what direct passes have received.

Neither holds the zeros that the plan proves.
"""

from collections.abc import Hashable
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.direct.halves import END_COLUMN, FIRST_COLUMN, add_atomically
from qshard.kernels.state.keeping import move_rows
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import Team
from qshard.state.layout import Parities

JournalMode: TypeAlias = Literal["record", "replay", "undo"]
"""To replay is to apply the gate with no exchange, and to undo leaves psi alone."""


class KeptValues:
    """One copy, or one direct pass's *journal*, in as many arrays as suit its writer."""

    def __init__(self) -> None:
        self.arrays: dict[Hashable, Floats] = {}
        self.checksum = np.zeros(1, np.int64)
        """Of all that was written."""

    def array(self, key: Hashable, doubles: int) -> Floats:
        """Return an array, which is made at its first use."""
        if key not in self.arrays:
            self.arrays[key] = np.empty(doubles)
        return self.arrays[key]

    def note_reading(self, copies: Ints) -> None:
        """Add the checksum to that of the copies, once for each time that all values are read."""
        add_atomically(copies, self.checksum)


class JournalUse(NamedTuple):
    """What a direct pass does with its partners' amplitudes in psi, as they were before it."""

    mode: JournalMode
    journal: KeptValues | None
    """Without one, an adjoint pass finds them in the partners' psi."""
    reached: Parities = ()
    """They are zero elsewhere."""


class RowTable(NamedTuple):
    """Some doubles of an array, and their places in a packed one, as `move_rows` takes them."""

    rows: Ints
    columns: NDArray[np.uint32]

    def move(
        self, team: Team, scattered: Floats, packed: Floats, packs: bool, sign: int, checksum: Ints
    ) -> None:
        """Pack or unpack them, and add `sign` times their checksum."""
        if doubles := int((self.rows[:, END_COLUMN] - self.rows[:, FIRST_COLUMN]).sum()):
            height = -(-TICKET_DOUBLES * len(self.rows) // doubles)
            tables, threads = (self.rows, height, self.columns), -(-len(self.rows) // height)
            team.run(move_rows, scattered, *tables, packed, packs, sign, checksum, threads=threads)
