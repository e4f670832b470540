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

KINDS_SINCE_THE_LAST_RELEASE = {"client", "evolve", "spectrum"}
ROOTS = (
    *(EvolutionRecord, EvolutionSettings, LossTerms, StoredAnswer),
    *(ResponseRecord, ResponseSettings),
    *(Plan, Problem, RunEntry, SearchRecord, Trial),
)
NEVER_STORED = """
    Activity.coordinator Activity.ranks Correlators DensityPass Phase.spin_order Plan.analysis
    Problem.bra Problem.density_matrices Problem.is_transition
    Problem.has_variance Problem.orbitals Problem.reduced Process
"""
"""Only requests that store nothing have these, or a running leader's status."""
ALWAYS_AT_THEIR_DEFAULTS = """
    Activity.message AdaptLimits.batch AdaptLimits.max_angles AdaptLimits.pool_gain
    AdaptLimits.pool_gradient Eigenvalue.spin_squared ElectronPass.charges ElectronPass.frame
    ElectronPass.modes Growth.has_converged Growth.is_last OptimizerSettings.beta2
    OptimizerSettings.epsilon OptimizerSettings.patience OptimizerSettings.perturbation
    OptimizerState.stalled OptimizerState.trials_on_estimates Ownership.home
    Recurrence.cycle RotatedRowsPass.overwrites RunSpec.labels RunSpec.origin Screening.negated
    SearchProgress.is_finished SearchProgress.penalty_weight SearchProgress.warm_estimate
    Space.irrep Start.known StoredEvent.nodes StoredEvent.seconds
"""
"""No stored run sets these fields. A new field needs a run, and does not belong here."""
SINCE_THE_LAST_RELEASE = """
    Audit.deferred Audit.is_interim
    LossForm LossTerms Manifest.optimizer_owner OptimizerSettings.metric_products
    OptimizerSettings.metric_shift OptimizerSettings.metric_tolerance Plan.loss PlannedLoss
    Problem.loss RunEntry.answers Series.page_rows StoredAnswer StoredSpan StoredVector
    TargetState
    EvolutionForm EvolutionRecord EvolutionSettings Plan.evolution PlannedEvolution
    Problem.evolution Problem.observables Reached
    Image ImageRoute ChainLink Plan.response PlannedResponse Problem.response ResponsePart
    ResponseRecord ResponseSettings RunEntry.other_plans Origin Plan.origin Problem.origin
    EigenSearch.weights PastMoves SearchRound SearchProgress.round Start.kept
    Audit.doubt Audit.is_owed Audit.snapshot Audit.step Manifest.keeps_start OptimizerState.start
    RunEntry.audit Checkpoint.earlier_seconds SearchRecord.is_provisional
    CountedModes LentPass LentStop Plan.is_mirrored Checkpoint.spare_bytes
    MergedRotations SectorShearPass
    Phase.roundings Plan.grid PlannedGrid Point.rounding_bound Rounding StepRecord.rounding_bound
    StepRecord.wire_bytes
    Screening.rounds
    RotatedPass.first_table RotatedRowsPass.first_table Shape.is_even
    Plan.doubles_own_terms Plan.product ProductStart SpinFactor
    Screening.level Screening.takes_even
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
    if entry.spec.kind == "exact":
        roots.append(SearchRecord.of(entry))
    if entry.spec.kind == "simulate" and entry.data:
        roots.append(codec.decode(entry.data, Trial))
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
    for number in 5, 6:
        clusters.extract(number, "directory", folder := tmp_path_factory.mktemp("cluster"))
        folders += [folder / "cluster-data/ledger/runs" / name for name in clusters.RUNS[number]]
    return [record for run in folders for record in records_of(run)]


def test_every_kind_of_job_is_stored(records):
    stored = {entry.spec.kind for entry in records if isinstance(entry, RunEntry)}
    assert stored == set(KINDS) - KINDS_SINCE_THE_LAST_RELEASE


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
