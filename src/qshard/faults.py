"""Named points at which tests can make a process fail."""


def fault_point(name: str, **where: int) -> None:
    """Mark a dangerous point, such as `fault_point("remap.halfway", rank=3)`."""
