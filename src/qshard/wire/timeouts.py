"""Timeouts that grow with the work that giving up would lose, with congestion or with size."""

LONGEST_TIMEOUT_S = 120
BUSY_PATIENCE = 40
"""A process that computes without making progress gets this many times longer than an idle one."""
LONG_STEP_FACTOR = 1.5
"""With much work at stake, a machine that nobody hears gets this many times `silence_s`."""
_ROUND_TRIPS = 10
"""Enough for a connection that lost several packets in a row to get one through."""
_MACHINES_A_SECOND = 12


def timeout_among_s(least_s: float, machines: int) -> float:
    """The more links a step needs, the longer the worst of them is silent with no fault."""
    return max(least_s, min(machines / _MACHINES_A_SECOND, LONGEST_TIMEOUT_S))


def scaled_timeout_s(least_s: float, work_s: float) -> float:
    """Giving up costs the work done before the silence, so it is worth waiting about as long."""
    return max(least_s, min(work_s, LONGEST_TIMEOUT_S))


def congested_timeout_s(least_s: float, round_trip_s: float) -> float:
    """Where packets queue for seconds, a connection that is sound can be silent for longer."""
    return max(least_s, _ROUND_TRIPS * round_trip_s)
