"""How much of an operator its fitted weights may leave out."""

CLEANUP_BUDGET = 3.2e-12
"""All that docs/reference/promises.md lets a plan remove, in the operator's noise unit."""


def is_within_budget(removed: float, unit: float) -> bool:
    """Say whether the bounds on all residuals and on all earlier clean-ups may be accepted."""
    return removed <= CLEANUP_BUDGET * unit
