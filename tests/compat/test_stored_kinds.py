"""Every kind of job, pass and record that a run can hold is in some stored run."""

from functools import cache
from inspect import get_annotations

import msgspec
import pytest
from msgspec import inspect

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.model.problem import Problem
from qshard.procedures.evolution import EvolutionRecord, EvolutionSettings
from qshard.procedures.exact import SearchRecord
from qshard.procedures.kinds import KINDS
from qshard.procedures.response_records import ResponseRecord, ResponseSettings
from qshard.procedures.simulation import Trial
from qshard.rank.loss_terms import LossTerms
from qshard.storage.history import StoredAnswer
from qshard.storage.manifest import RunEntry
from tests.compat import clusters, runs

DATA = {
    "exact": SearchRecord,
    "simulate": Trial,
    "evolve": EvolutionRecord,
    "spectrum": ResponseRecord,
}
SETTINGS = {"train": LossTerms, "evolve": EvolutionSettings, "spectrum": ResponseSettings}
ROOTS = *DATA.values(), *SETTINGS.values(), Plan, Problem, RunEntry, StoredAnswer
NEVER_STORED = """
    Activity.coordinator Activity.ranks Correlators DensityPass Phase.spin_order Plan.analysis
    Problem.bra Problem.density_matrices Problem.is_transition
    Problem.has_variance Problem.orbitals Problem.reduced Process LossForm.products
"""
"""Only requests that store nothing have these, a leader's status, or the planner's input."""
ALWAYS_AT_THEIR_DEFAULTS = """
    Activity.message AdaptLimits.batch AdaptLimits.max_angles AdaptLimits.pool_gain
    AdaptLimits.pool_gradient Audit.deferred Audit.doubt Audit.is_interim Checkpoint.earlier_seconds
    ElectronPass.charges ElectronPass.frame ElectronPass.modes Growth.has_converged Growth.is_last
    OptimizerSettings.beta2 OptimizerSettings.epsilon OptimizerSettings.patience
    OptimizerSettings.perturbation OptimizerState.stalled OptimizerState.start
    OptimizerState.trials_on_estimates Ownership.home Recurrence.cycle RotatedRowsPass.overwrites
    Rounding.angle RunSpec.origin Screening.negated SearchProgress.penalty_weight
    SearchProgress.warm_estimate SearchRecord.is_provisional Space.irrep Start.known
    StoredEvent.nodes StoredEvent.seconds
"""
"""No stored run sets these fields. A new field needs a run, and does not belong here."""
SINCE_THE_LAST_RELEASE = """
    FormerPlan KeptState RunEntry.former RunEntry.kept
    Drift.most_weight Drift.sway PlannedEvolution.is_unbiased
    Meaning OrderEvidence RunSpec.meaning
    Audit.author Audit.plan EvolutionRecord.observed ResponseRecord.made ResponseRecord.outdated
"""
"""Only a release stores runs, so the next one must store some with these."""


def types_in(kind, found):
    """Add the classes of all records that a value of this `inspect.Type` can hold."""
    if isinstance(kind, inspect.StructType):
        if (cls := getattr(kind.cls, "__origin__", kind.cls)) in found:
            return
        found.add(cls)
    for part in msgspec.structs.astuple(kind):
        for inner in part if isinstance(part, tuple) else [part]:
            if isinstance(inner, inspect.Type | inspect.Field):
                types_in(inner, found)


def records_in(value):
    if isinstance(value, msgspec.Struct):
        yield value
        value = msgspec.structs.astuple(value)
    if isinstance(value, dict):
        value = [*value.values()]
    if isinstance(value, tuple | list):
        for item in value:
            yield from records_in(item)


def records_of(run):
    entry = codec.decode(codec.encode(runs.newest_entry(run)), RunEntry)
    roots = [entry, codec.decode(codec.encode(runs.stored_object(run, "problem")), Problem)]
    if run.name not in runs.RETIRED:
        roots.append(codec.decode(codec.encode(runs.stored_object(run, "plan")), Plan))
    for stored, types in (entry.data, DATA), (entry.spec.settings, SETTINGS):
        if stored and entry.spec.kind in types:
            roots.append(codec.decode(stored, types[entry.spec.kind]))
    return records_in(roots)


@cache
def defaults_of(cls):
    """Return the encoded default of each field that has one, by its name and defining class."""
    defaults = {}
    for field in msgspec.structs.fields(cls):
        if not field.required:
            *_, owner = (base for base in cls.__mro__ if field.name in get_annotations(base))
            has_factory = field.default_factory is not msgspec.NODEFAULT
            default = field.default_factory() if has_factory else field.default
            defaults[owner.__name__, field.name] = encoded(default)
    return defaults


def encoded(value):
    return b"" if value is msgspec.UNSET else codec.encode(value)


@pytest.fixture(scope="module")
def records(tmp_path_factory):
    folders = [*runs.stored_runs().values()]
    for number in 5, 6, 7:
        clusters.extract(number, "directory", folder := tmp_path_factory.mktemp("cluster"))
        folders += [folder / "cluster-data/ledger/runs" / name for name in clusters.RUNS[number]]
    return [record for run in folders for record in records_of(run)]


def test_every_kind_of_job_is_stored(records):
    stored = {entry.spec.kind for entry in records if isinstance(entry, RunEntry)}
    assert stored == set(KINDS)


def test_every_record_is_stored_and_each_field_with_another_value_than_its_default(records):
    classes = set()
    for root in inspect.multi_type_info(ROOTS):
        types_in(root, classes)
    missing = {cls.__name__ for cls in classes - set(map(type, records))}
    unused = {field for cls in set(map(type, records)) for field in defaults_of(cls)}
    for record in records:
        for field, default in defaults_of(type(record)).items():
            if field in unused and encoded(getattr(record, field[1])) != default:
                unused.remove(field)
    missing |= set(map(".".join, unused))
    excused = NEVER_STORED + ALWAYS_AT_THEIR_DEFAULTS + SINCE_THE_LAST_RELEASE
    assert sorted(missing) == sorted(excused.split())
