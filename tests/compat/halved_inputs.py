"""The input file for format 6: other angles for the deep circuit of format 1."""

from qshard import formats
from tests.compat import runs


def write_inputs(folder):
    folder.mkdir()
    angles = formats.read_params(runs.inputs(1) / "deep.params") / 2
    (folder / "halved.params").write_text(formats.write_params(angles))
