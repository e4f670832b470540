"""Arguments and options that several commands share."""

from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypeAlias, cast

from typer import Argument, Option

from qshard.errors import InputError
from qshard.optimizers.settings import Method, OptimizerSettings, Schedule

if TYPE_CHECKING:
    from qshard.api.connection import Resources
    from qshard.cluster.protocol.options import SaveState

CircuitFile: TypeAlias = Annotated[Path, Argument(help="OpenQASM 2 or 3.")]
HAMILTONIAN = Argument(help="An operator or an FCIDUMP, gzipped or not.")
HamiltonianFile: TypeAlias = Annotated[Path, HAMILTONIAN]
_RUN_HELP = "A directory, or with --cluster a name in that cluster's ledger."
RunArgument: TypeAlias = Annotated[str, Argument(help=_RUN_HELP)]
RunOption: TypeAlias = Annotated[str, Option(help=_RUN_HELP)]
ParamsFile: TypeAlias = Annotated[
    Path | None,
    Option(help="Text, JSON or .npy, in the order of the circuit's inputs. Zeros if not given."),
]
DeterminantsFile: TypeAlias = Annotated[
    Path | None, Option(help="Start from these, not from one determinant. Lines like 0.9 2ab0.")
]
_SPIN_HELP = "How spin orbitals are numbered as qubits: alternating, or all up first."
RunSpinOrder: TypeAlias = Annotated[
    Literal["interleaved", "blocked"] | None, Option(help=_SPIN_HELP, show_default="interleaved")
]
Restricted: TypeAlias = Annotated[
    bool | None,
    Option(
        "--restricted/--unrestricted",
        help="Whether both spins have the same orbitals.",
        show_default="as the Hamiltonian shows",
    ),
]
SaveStateOption: TypeAlias = Annotated[
    str | None,
    Option(metavar="final|never|K", help="When to store amplitudes. A new run does so at its end."),
]
STEPS_HELP = "The run's total, with those already done."
STEPS = Option(help=STEPS_HELP)
WarmStart: TypeAlias = Annotated[
    str | None, Option(metavar="RUN", help="Start from that run's parameters of the same names.")
]
Json: TypeAlias = Annotated[bool, Option("--json", help="Print only JSON on standard output.")]
Detach: TypeAlias = Annotated[
    bool, Option("--detach", help="With --cluster, return once the run has started or is queued.")
]
Offline: TypeAlias = Annotated[
    bool, Option("--offline", help="Read the ledger of a cluster that is down.")
]


def _resource(text: str, **settings: Any) -> Any:
    return Option(help=text, rich_help_panel="Resources", **settings)


def _tuning(text: str, default: object = None) -> Any:
    shown = False if default is None else str(default)
    return Option(help=text, show_default=shown, rich_help_panel="Optimizer")


ClusterOption: TypeAlias = Annotated[
    Path | None, _resource("A standing cluster's file. Without it, this machine is used.")
]
LayoutOption: TypeAlias = Annotated[
    str | None,
    _resource("The qubit at each index bit at the start, lowest first.", metavar="Q0,Q1,..."),
]
StorageOption: TypeAlias = Annotated[
    Literal["auto", "full", "sector", "irrep", "half", "even"] | None,
    _resource(
        "All amplitudes, a sector of conserved counts, one irrep, half of either, or a sector of "
        "which only the even half is sent.",
        show_default="auto",
    ),
]
SpareMemoryOption: TypeAlias = Annotated[
    str | None,
    _resource(
        "Plan for so much spare memory on each rank. Steps are slower without it.",
        metavar="GIB|auto",
        show_default="auto",
    ),
]
RoundingOption: TypeAlias = Annotated[
    Literal["auto", "grid", "none"] | None,
    _resource(
        "Round amplitudes to a grid, within 2.5e-11, so that fewer bits travel.",
        show_default="auto",
    ),
]


@dataclass
class ResourceOptions:
    """The options that say where a job runs.

    Here and below, None is an option that was not given. A run then keeps its stored value.
    """

    ranks: Annotated[
        str | None,
        _resource(
            "Processes that share the state: 1 here, or as many of a cluster's slots as help.",
            metavar="N|auto|all",
        ),
    ] = None
    threads: Annotated[
        str | None, _resource("Per rank. By default, its share of the cores.", metavar="T|auto")
    ] = None
    spares: Annotated[
        int | None, _resource("Ranks kept ready to replace failed ones.", show_default="0")
    ] = None
    min_ranks: Annotated[
        int | None, _resource("Refuse to go on with fewer healthy ranks.", show_default="1")
    ] = None
    transport: Annotated[
        Literal["auto", "tcp"] | None,
        _resource("auto uses shared memory within a machine.", show_default="auto"),
    ] = None
    layout: LayoutOption = None
    storage: StorageOption = None
    rounding: RoundingOption = None
    spare_memory_gib: SpareMemoryOption = None
    priority: Annotated[
        int | None, _resource("On a full cluster, runs of a lower one give way.", show_default="0")
    ] = None
    cluster: ClusterOption = None

    @property
    def keywords(self) -> "Resources":
        parsed = {
            "ranks": _count_or_word(self.ranks, "--ranks", "auto", "all"),
            "threads": _count_or_word(self.threads, "--threads", "auto"),
            "layout": "auto" if self.layout == "auto" else integers(self.layout, "--layout"),
            "spare_memory_gib": number_or_word(self.spare_memory_gib),
        }
        return cast("Resources", asdict(self) | parsed)


_DEFAULTS, _NATURAL = OptimizerSettings(), OptimizerSettings("natural")


@dataclass
class TuningOptions:
    learning_rate: Annotated[
        float | None,
        _tuning("For L-BFGS, the length of the first trial step.", _DEFAULTS.learning_rate),
    ] = None
    schedule: Annotated[
        Schedule | None, _tuning("How the learning rate falls.", _DEFAULTS.schedule)
    ] = None
    decay_steps: Annotated[
        int | None, _tuning("The schedule's time scale.", _DEFAULTS.decay_steps)
    ] = None
    warmup_steps: Annotated[
        int | None, _tuning("Steps of linear rise first.", _DEFAULTS.warmup_steps)
    ] = None
    momentum: Annotated[float | None, _tuning("SGD's (0), and Adam's beta 1 (0.9).")] = None
    beta2: Annotated[float | None, _tuning("Adam's beta 2.", _DEFAULTS.beta2)] = None
    epsilon: Annotated[float | None, _tuning("Adam's epsilon.", _DEFAULTS.epsilon)] = None
    history: Annotated[
        int | None, _tuning("Use classical L-BFGS, with so many pairs of vectors.")
    ] = None
    perturbation: Annotated[
        float | None, _tuning("How far SPSA probes.", _DEFAULTS.perturbation)
    ] = None
    seed: Annotated[
        int | None, _tuning("For SPSA's directions, and an ansatz's start.", _DEFAULTS.seed)
    ] = None
    gradient_tolerance: Annotated[
        float | None, _tuning("Stop once the gradient's norm is below this.")
    ] = None
    energy_tolerance: Annotated[
        float | None,
        _tuning(
            "Stop once the energy changes by less, --patience times in a row.",
            _DEFAULTS.energy_tolerance,
        ),
    ] = None
    patience: Annotated[int | None, _tuning("See --energy-tolerance.", _DEFAULTS.patience)] = None
    metric_shift: Annotated[
        float | None, _tuning("natural adds this to the metric's diagonal.", _NATURAL.metric_shift)
    ] = None
    metric_tolerance: Annotated[
        float | None, _tuning("The residual of its linear system.", _NATURAL.metric_tolerance)
    ] = None
    metric_products: Annotated[
        int | None, _tuning("The most that it takes in a step.", _NATURAL.metric_products)
    ] = None

    def fields(self, optimizer: Method | None) -> dict[str, Any]:
        return {"name": optimizer} | asdict(self)


def _penalty(text: str, default: str = "0") -> Any:
    panel = "Penalties for a molecule, in hartree"
    return Option(help=text, min=0, show_default=default, rich_help_panel=panel)


@dataclass
class PenaltyOptions:
    number_penalty: Annotated[float | None, _penalty("Times the squared error in N.")] = None
    sz_penalty: Annotated[float | None, _penalty("Times the squared error in Sz.")] = None
    spin_penalty: Annotated[
        float | None, _penalty("Times S^2 above its lowest value.", "0; for solve, what is needed")
    ] = None

    @property
    def weights(self) -> dict[str, float | None]:
        return {
            "number": self.number_penalty,
            "sz": self.sz_penalty,
            "spin_squared": self.spin_penalty,
        }


OptimizerOption: TypeAlias = Annotated[
    Method | None,
    _tuning("spsa needs half the memory of the others.", "adam for train, lbfgs for solve"),
]


def number_or_word(text: str | None) -> float | str | None:
    """Leave a word as it is, for `Options` to accept or refuse."""
    try:
        return None if text is None else float(text)
    except ValueError:
        return text


def _count_or_word(text: str | None, option: str, *words: str) -> int | str | None:
    try:
        return text if text is None or text in words else int(text)
    except ValueError:
        choices = " or ".join(words)
        raise InputError(f"{option} takes a whole number or {choices}, not {text!r}") from None


def integers(text: str | None, option: str) -> list[int] | None:
    """Parse whole numbers such as "3,0,5". Each may also be written as 0b101 or 0x5."""
    if text is None:
        return None
    try:
        words = text.replace(",", " ").split()
        return [int(word, 10 if word.isdecimal() else 0) for word in words]
    except ValueError:
        raise InputError(
            f"{option} takes whole numbers with commas between, not {text!r}"
        ) from None


def pair(text: str | None, option: str) -> tuple[int, int] | None:
    if (numbers := integers(text, option)) is None:
        return None
    if len(numbers) != 2 or min(numbers) < 0:
        raise InputError(f"{option} takes two counts with a comma between, not {text!r}")
    return numbers[0], numbers[1]


def save_state_of(text: str | None) -> "SaveState | None":
    return int(text) if text and text.isdecimal() else cast("SaveState | None", text)
