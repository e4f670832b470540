"""The options that read a state's amplitudes, and how their answers are printed."""

from dataclasses import asdict, dataclass
from typing import TYPE_CHECKING, Annotated, Any

from typer import Option

from qshard.cli.options import integers
from qshard.cli.output import print_table

if TYPE_CHECKING:
    from qshard.api.evaluation import Simulation
    from qshard.api.sector import SectorAnalysis
    from qshard.chemistry import SpinOrder

_USUAL_LARGEST = 8


@dataclass
class StateOptions:
    amplitudes: Annotated[
        str | None, Option(metavar="I,J,...", help="By index, whose bit k is qubit k.")
    ] = None
    largest: Annotated[int | None, Option(help="This many of the likeliest basis states.")] = None
    marginals: Annotated[
        str | None, Option(metavar="Q0,Q1,...", help="The joint distribution of these qubits.")
    ] = None
    shots: Annotated[int, Option(help="Sample the final measurements, or else all qubits.")] = 0
    seed: Annotated[int | None, Option(help="For the samples. Random if not given.")] = None

    def keywords(self, usual_largest: bool) -> dict[str, Any]:
        """Turn the options into the API's keywords.

        With `usual_largest`, a user who asks for nothing gets the likeliest basis states.
        """
        unasked = usual_largest and self == StateOptions()
        return asdict(self) | {
            "largest": _USUAL_LARGEST if unasked else self.largest or 0,
            "amplitudes": integers(self.amplitudes, "--amplitudes") or (),
            "marginals": integers(self.marginals, "--marginals") or (),
        }


def print_state(found: "Simulation", sector: "SectorAnalysis | None" = None) -> None:
    """Bits are written with qubit 0, or the first qubit of a marginal, on the right."""
    real = not any(value.imag for value in found.amplitudes.values())
    amplitudes = [
        (
            index,
            f"{index:0{found.qubits}b}",
            f"{value.real if real else value: .12f}",
            f"{abs(value) ** 2:.10f}",
            _determinant(index, found.qubits, sector.spin_order) if sector else "",
        )
        for index, value in found.amplitudes.items()
    ]
    header = "index", "bits", " amplitude", "probability", "orbitals 0, 1, ..." * bool(sector)
    _print_section(header, amplitudes)
    if found.marginals is not None:
        width = len(found.marginals).bit_length() - 1
        rows = [(f"{k:0{width}b}", f"{p:.12f}") for k, p in enumerate(found.marginals.tolist())]
        _print_section(("outcome", "probability"), rows)
    by_count = sorted(found.counts.items(), key=lambda item: -item[1])
    width = len(found.measured) if found.measured else found.qubits
    counts = [(index, f"{index:0{width}b}", count) for index, count in by_count]
    name = "classical bits" if found.measured else "bits"
    _print_section(("index", name, f"count (seed {found.seed})"), counts)


def _determinant(index: int, qubits: int, spin_order: "SpinOrder") -> str:
    """Each orbital as 2, a, b or 0."""
    from qshard.chemistry import qubit_map

    up, down = (index >> qubit_map(qubits // 2, spin_order)) & 1
    return "".join("0ab2"[filling] for filling in up + 2 * down)


def _print_section(header: tuple[str, ...], rows: list[Any]) -> None:
    if rows:
        print_table([header, *rows])
        print()
