"""Whether a silent machine is dead, or behind a congested network. Pure."""

from typing import NamedTuple

from qshard.wire.timeouts import (
    LONG_STEP_FACTOR,
    LONGEST_TIMEOUT_S,
    congested_timeout_s,
    scaled_timeout_s,
)


class Silence(NamedTuple):
    """The evidence about one machine. The first three are seconds since it was last heard."""

    at_leader_s: float
    at_coordinators_s: float
    """By a standby, or by the leader on a fresh connection, which TCP's backoff does not delay."""
    at_peers_s: float
    """Peers are the other machines' ranks, which hear its amplitudes."""
    round_trip_s: float
    """Of the leader's connection to it, as TCP estimated it before the silence."""
    is_widespread: bool
    """Whether most other machines are overdue too, so that no witness could be heard."""
    work_s: float
    """What giving it up would throw away."""
    do_machines_vanish: bool = False
    """Whether the last machines that fell silent have stayed away. Then patience gains little."""

    def is_fatal(self, silence_s: float) -> bool:
        """Congestion is traffic, so somebody hears a congested machine. Nobody hears a dead one."""
        if self.at_leader_s < silence_s:
            return False
        if self.at_peers_s < silence_s:  # The step goes on, so waiting costs nothing.
            return self.at_leader_s >= max(silence_s, LONGEST_TIMEOUT_S)
        unheard_s = min(self.at_leader_s, self.at_coordinators_s, self.at_peers_s)
        factor = 1 if self.do_machines_vanish else LONG_STEP_FACTOR
        limit_s = congested_timeout_s(factor * silence_s, self.round_trip_s)
        if unheard_s >= limit_s and not self.is_widespread:
            return True
        return min(self.at_leader_s, self.at_peers_s) >= scaled_timeout_s(silence_s, self.work_s)
