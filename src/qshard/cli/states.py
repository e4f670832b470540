"""The options that read a state's amplitudes, and how their answers are printed."""

from dataclasses import asdict, dataclass
from typing import TYPE_CHECKING, Annotated, Any

from typer import Option

from qshard.cli.options import integers
from qshard.cli.output import print_table

if TYPE_CHECKING:
    from qshard.api.evaluation import Simulation


@dataclass
class StateOptions:
    amplitudes: Annotated[
        str | None, Option(metavar="I,J,...", help="By index, whose bit k is qubit k.")
    ] = None
    largest: Annotated[int, Option(help="This many of the most probable basis states.")] = 0
    marginals: Annotated[
        str | None, Option(metavar="Q0,Q1,...", help="The joint distribution of these qubits.")
    ] = None
    shots: Annotated[int, Option(help="Sample all qubits this many times.")] = 0
    seed: Annotated[int | None, Option(help="For the samples. Random if not given.")] = None

    @property
    def keywords(self) -> dict[str, Any]:
        return asdict(self) | {
            "amplitudes": integers(self.amplitudes, "--amplitudes") or (),
            "marginals": integers(self.marginals, "--marginals") or (),
        }


def print_state(found: "Simulation") -> None:
    """Bits are written with qubit 0, or the first qubit of a marginal, on the right."""
    amplitudes = [
        (index, f"{index:0{found.qubits}b}", f"{value: .12f}", f"{abs(value) ** 2:.10f}")
        for index, value in found.amplitudes.items()
    ]
    _print_section(("index", "bits", " amplitude", "probability"), amplitudes)
    if found.marginals is not None:
        width = len(found.marginals).bit_length() - 1
        rows = [(f"{k:0{width}b}", f"{p:.12f}") for k, p in enumerate(found.marginals.tolist())]
        _print_section(("outcome", "probability"), rows)
    by_count = sorted(found.counts.items(), key=lambda item: -item[1])
    counts = [(index, f"{index:0{found.qubits}b}", count) for index, count in by_count]
    _print_section(("index", "bits", f"count (seed {found.seed})"), counts)


def _print_section(header: tuple[str, ...], rows: list[Any]) -> None:
    if rows:
        print_table([header, *rows])
        print()
