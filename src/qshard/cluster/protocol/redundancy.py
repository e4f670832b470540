"""How many more losses the cluster's own etcd would survive."""

from collections.abc import Mapping

FRAGILE = "would not survive the loss of one more member"


def spare_members(states: Mapping[str, str]) -> int | None:
    """Count the members that run beyond a majority. None if the ledger has no members."""
    running = sum(state == "running" for state in states.values())
    return max(0, running - len(states) // 2 - 1) if states else None
