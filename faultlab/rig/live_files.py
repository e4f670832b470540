"""Looks at folders that running processes may be changing."""

from glob import glob
from pathlib import Path


def found_in(folder: Path, pattern: str) -> list[Path]:
    """List the paths that match. Python 3.11's `Path.glob` raises if a folder goes meanwhile."""
    names = glob(pattern, root_dir=folder, recursive=True, include_hidden=True)  # noqa: PTH207
    return sorted(folder / name for name in names)
