"""A changed file of the product, mounted over the real one inside a trial's sandbox only."""

from pathlib import Path

import qshard
from faultlab.rig.jobs import COMPILED_VARIABLE
from faultlab.rig.lab import Lab


def edit_product(lab: Lab, file: str, edits: dict[str, str]) -> None:
    original = Path(qshard.__file__).parent / file
    text = original.read_text()
    for old, new in edits.items():
        if text.count(old) != 1:
            raise LookupError(f"{file} no longer holds {old!r} once. Update the trial")
        text = text.replace(old, new)
    (changed := lab.folder / original.name).write_text(text)
    lab.sandbox.environment["PYTHONDONTWRITEBYTECODE"] = "1"
    lab.sandbox.environment.pop(COMPILED_VARIABLE, None)
    lab.sandbox.shell('mount --bind "$1" "$2"', changed, original)
