"""How many peers to serve at once over TCP.

Too few leave a link idle, and too many make the network drop packets. The best number depends on
the network and on what all other ranks do, so ranks measure together and choose alike.
"""

MOST_PEERS_IN_FLIGHT = 16

_FIRST_GUESS = 4
_REMAPS_BETWEEN_TRIALS = 32
_WORTHWHILE_GAIN = 1.03


class Window:
    """A hill climb over powers of two, for remaps with one number of peers."""

    def __init__(self, peers: int) -> None:
        self._widest = min(1 << (peers - 1).bit_length(), MOST_PEERS_IN_FLIGHT)
        self._best = self._widest if peers < 2 * _FIRST_GUESS else _FIRST_GUESS
        self._rates: dict[int, float] = {}
        self._remaps = 0
        self.size = self._best

    def record(self, rate: float) -> None:
        """Note the rate of a remap that used `size`, and choose the next."""
        self._remaps += 1
        if self._remaps == 1:
            return  # it also opened the links
        if self._remaps % _REMAPS_BETWEEN_TRIALS == 0:
            self._rates = {self._best: self._rates[self._best]}
        # A disturbance only ever slows a remap, so one low rate counts for little.
        self._rates[self.size] = max(rate, 0.2 * rate + 0.8 * self._rates.get(self.size, rate))
        leader = max(self._rates, key=self._rates.__getitem__)
        if self._rates[leader] > _WORTHWHILE_GAIN * self._rates[self._best]:
            self._best = leader
        neighbours = min(2 * self._best, self._widest), max(self._best // 2, 1)
        self.size = next((size for size in neighbours if size not in self._rates), self._best)
