"""How many links to serve at once over TCP.

Too few leave a link idle, and too many make the network drop packets. The best number depends on
the network and on what all other ranks do, so ranks measure together and choose alike.
"""

from qshard.placement.costs import USUAL_LINKS

IN_STEP = 0
"""The size that stands for the most links, each with the least lead. That saves the cores' time,
and leaves gaps on the wire."""
_LEAST_CORE_SHARE_IN_STEP = 0.5
_FIRST_GUESS = 8
_REMAPS_BETWEEN_TRIALS = 50
_WORTHWHILE_GAIN = 1.05


class Window:
    """The number of links in flight for remaps with one number of peers, found by hill climbing.

    Sizes are powers of two. A *trial* times the best so far, then its neighbours, for as long as
    one is better. Timing makes early ranks wait for late ones, so most remaps are not timed.
    """

    def __init__(self) -> None:
        self.best = _FIRST_GUESS
        self._rates: dict[int, list[float]] = {}
        self._until_trial = 1  # the first remap also opens the links
        self.size = self.best
        """For a timed exchange. The other pieces of its remap use the `best`."""
        self.core_share = 0.0
        """Of the cores' time, the most that an exchange of the latest trial took."""

    @property
    def wants_rate(self) -> bool:
        return self._until_trial <= 0

    def skip(self) -> None:
        """Note a remap that was not timed."""
        self._until_trial -= 1

    def record(
        self, rate: float, core_share: float = 0.0, most: int = USUAL_LINKS, is_quick: bool = False
    ) -> None:
        """Note the rate of a remap that used `size`, and choose the next."""
        self.core_share = max(core_share, self.core_share if self._rates else 0.0)
        self._rates.setdefault(self.size, []).append(rate)
        # A disturbance only slows a remap. So the fastest counts, and a loser gets a second try.
        best = {size: max(rates) for size, rates in self._rates.items()}
        leader = max(best, key=best.__getitem__)
        if best[leader] > _WORTHWHILE_GAIN * best[self.best]:
            if len(self._rates[self.best]) < 2:
                self.size = self.best
                return
            self.best = leader
        links = self.best or most
        neighbours = [min(2 * links, most), max(links // 2, 1)]
        neighbours += [IN_STEP] * (is_quick and self.core_share > _LEAST_CORE_SHARE_IN_STEP)
        self.size = next((size for size in neighbours if size not in self._rates), self.best)
        if self.size == self.best:
            self._rates, self._until_trial = {}, _REMAPS_BETWEEN_TRIALS
