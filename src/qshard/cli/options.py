"""Arguments and options that several commands share."""

from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypeAlias, cast

from typer import Argument, Option

import qshard
from qshard.errors import InputError
from qshard.optimizers.settings import Method, OptimizerSettings, Schedule

if TYPE_CHECKING:
    from qshard.api.connection import Resources
    from qshard.api.notes import Penalties
    from qshard.cluster.options import SaveState

CircuitFile: TypeAlias = Annotated[Path, Argument(help="OpenQASM 2 or 3.")]
HAMILTONIAN = Argument(help="OpenFermion text or an FCIDUMP, gzipped or not.")
HamiltonianFile: TypeAlias = Annotated[Path, HAMILTONIAN]
_RUN_HELP = "A directory, or with --cluster a name in that cluster's ledger."
RunName: TypeAlias = Annotated[str, Argument(help=_RUN_HELP)]
RunOption: TypeAlias = Annotated[str, Option(help=_RUN_HELP)]
ParamsFile: TypeAlias = Annotated[
    Path | None,
    Option(help="One number a line, in the order of the circuit's inputs. Zeros if not given."),
]
SpinOrder: TypeAlias = Annotated[
    Literal["interleaved", "blocked"],
    Option(help="How an FCIDUMP's spin orbitals become qubits: alternating, or all up first."),
]
SaveStateOption: TypeAlias = Annotated[
    str | None,
    Option(metavar="final|never|K", help="When to store amplitudes. A new run does so at its end."),
]
STEPS = Option(help="The run's total, with those already done.")
WarmStart: TypeAlias = Annotated[
    str | None, Option(metavar="RUN", help="Start from that run's parameters of the same names.")
]
Json: TypeAlias = Annotated[bool, Option("--json", help="Print only JSON on standard output.")]


def _resource(text: str, **settings: Any) -> Any:
    return Option(help=text, rich_help_panel="Resources", **settings)


def _tuning(text: str) -> Any:
    return Option(help=text, rich_help_panel="Optimizer")


ClusterOption: TypeAlias = Annotated[
    Path | None, _resource("A standing cluster's file. Without it, this machine is used.")
]
LayoutOption: TypeAlias = Annotated[
    str | None,
    _resource("The qubit at each index bit at the start, lowest first.", metavar="Q0,Q1,..."),
]


@dataclass
class ResourceOptions:
    ranks: Annotated[
        int | None, _resource("Processes that share the state: 1 here, or a cluster's slots.")
    ] = None
    threads: Annotated[int | None, _resource("Per rank. By default, its share of the cores.")] = (
        None
    )
    spares: Annotated[int, _resource("Ranks kept ready to replace failed ones.")] = 0
    min_ranks: Annotated[int, _resource("Refuse to go on with fewer healthy ranks.")] = 1
    transport: Annotated[
        Literal["auto", "tcp"], _resource("auto uses shared memory within a machine.")
    ] = "auto"
    layout: LayoutOption = None
    cluster: ClusterOption = None

    @property
    def keywords(self) -> "Resources":
        return cast("Resources", asdict(self) | {"layout": integers(self.layout, "--layout")})


_DEFAULTS = OptimizerSettings()


@dataclass
class TuningOptions:
    learning_rate: Annotated[float, _tuning("For L-BFGS, the length of the first trial step.")] = (
        _DEFAULTS.learning_rate
    )
    schedule: Annotated[Schedule, _tuning("How the learning rate falls.")] = _DEFAULTS.schedule
    decay_steps: Annotated[int, _tuning("The schedule's time scale.")] = _DEFAULTS.decay_steps
    warmup_steps: Annotated[int, _tuning("Steps of linear rise first.")] = _DEFAULTS.warmup_steps
    momentum: Annotated[float | None, _tuning("SGD's (0), and Adam's beta 1 (0.9).")] = None
    beta2: Annotated[float, _tuning("Adam's beta 2.")] = _DEFAULTS.beta2
    epsilon: Annotated[float, _tuning("Adam's epsilon.")] = _DEFAULTS.epsilon
    history: Annotated[int, _tuning("Pairs of vectors that L-BFGS keeps.")] = _DEFAULTS.history
    perturbation: Annotated[float, _tuning("How far SPSA probes.")] = _DEFAULTS.perturbation
    seed: Annotated[int, _tuning("For SPSA's directions, and an ansatz's start.")] = _DEFAULTS.seed
    gradient_tolerance: Annotated[
        float | None, _tuning("Stop once the gradient's norm is below this.")
    ] = None
    energy_tolerance: Annotated[
        float, _tuning("Stop once the energy changes by less, --patience times in a row.")
    ] = _DEFAULTS.energy_tolerance
    patience: Annotated[int, _tuning("See --energy-tolerance.")] = _DEFAULTS.patience

    def settings(self, optimizer: Method, usual_tolerance: float = 0.0) -> OptimizerSettings:
        fields = asdict(self)
        if self.gradient_tolerance is None:
            fields["gradient_tolerance"] = 0.0 if optimizer == "spsa" else usual_tolerance
        return OptimizerSettings(optimizer, **fields)


def _penalty(text: str) -> Any:
    return Option(help=text, min=0, rich_help_panel="Penalties for a molecule, in hartree")


@dataclass
class PenaltyOptions:
    number_penalty: Annotated[float, _penalty("Times the squared error in N.")] = 0.0
    sz_penalty: Annotated[float, _penalty("Times the squared error in Sz.")] = 0.0
    spin_penalty: Annotated[float, _penalty("Times S^2 above its lowest value.")] = 0.0

    @property
    def weights(self) -> "Penalties":
        return qshard.Penalties(self.number_penalty, self.sz_penalty, self.spin_penalty)


OptimizerOption: TypeAlias = Annotated[Method, _tuning("spsa needs half the memory of the others.")]


def integers(text: str | None, option: str) -> list[int] | None:
    """From "3,0,5". Each may also be written as 0b101 or 0x5."""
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
