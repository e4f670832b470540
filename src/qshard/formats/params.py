"""Parameter values, one a line."""

import numpy as np

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.formats.text import FilePath, located, parse_float, read_text, without_comments


def read_params(path: FilePath) -> Floats:
    """Blank lines and # comments are skipped."""
    values = []
    for number, line in enumerate(without_comments(read_text(path)).split("\n"), 1):
        if line.strip():
            try:
                values.append(parse_float(line.strip()))
            except InputError as error:
                raise located(path, number, f"{error} (give one number a line)") from None
    return np.array(values, np.float64)


def write_params(params: Floats) -> str:
    return "".join(f"{float(value)!r}\n" for value in params)
