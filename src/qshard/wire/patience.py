"""How long a silence is borne, wherever giving up would throw work away."""

LONGEST_SILENCE_S = 120


def bearable_s(least_s: float, work_s: float) -> float:
    """Giving up costs the work done before the silence, so it is worth waiting about as long."""
    return max(least_s, min(work_s, LONGEST_SILENCE_S))
