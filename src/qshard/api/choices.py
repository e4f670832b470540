"""Settings for a run that may exist already. What is not given stays as the run has stored it."""

from collections.abc import Mapping
from typing import Any, TypeAlias, TypeVar, get_args

from msgspec import Struct, structs
from msgspec.structs import asdict, replace

from qshard.errors import InputError
from qshard.optimizers.settings import Method, OptimizerSettings

Settings = TypeVar("Settings", bound=Struct)

Fields: TypeAlias = Mapping[str, Any]
"""Some fields of a settings class, by name. One that is None counts as not given."""

OptimizerChoice: TypeAlias = Method | OptimizerSettings | Fields | None


def completed(
    kind: type[Settings], given: Settings | Fields | str | None, base: Fields
) -> Settings:
    """A settings object is complete. A name or some fields are filled up from `base`."""
    if isinstance(given, kind):
        return given
    fields = fields_in(given)
    if unknown := fields.keys() - set(kind.__struct_fields__):
        raise InputError(f"{kind.__name__} has no field {min(unknown)!r}")
    return kind(**{**base, **fields})


def fields_in(given: Struct | Fields | str | None) -> dict[str, Any]:
    if isinstance(given, str):
        return {"name": given}
    if not isinstance(given, Struct | Mapping | None):
        raise InputError(
            f"expected a name, a settings object of qshard or a mapping of its fields, not "
            f"{given!r:.60}. Other libraries' optimizers cannot be stored with a run"
        )
    fields = asdict(given) if isinstance(given, Struct) else given or {}
    return {name: value for name, value in fields.items() if value is not None}


def with_floats(settings: Settings) -> Settings:
    """A whole number in a field for real ones becomes a float, as on the command line."""
    real = (
        each.name for each in structs.fields(settings) if float in (each.type, *get_args(each.type))
    )
    values = {name: getattr(settings, name) for name in real}
    return replace(settings, **{name: float(v) for name, v in values.items() if type(v) is int})


def optimizer_for(
    given: OptimizerChoice,
    stored: OptimizerSettings | None,
    default: Method = "adam",
    gradient_tolerance: float = 0.0,
    energy_tolerance: float = 0.0,
) -> OptimizerSettings:
    """Complete the settings. The defaults are for a new run, and `energy_tolerance` for L-BFGS."""
    name = fields_in(given).get("name", stored.name if stored else default)
    if stored and stored.name == name:
        return completed(OptimizerSettings, given, asdict(stored))
    base = {"name": name, "gradient_tolerance": 0.0 if name == "spsa" else gradient_tolerance}
    base["energy_tolerance"] = energy_tolerance if name == "lbfgs" else 0.0
    return completed(OptimizerSettings, given, base)
