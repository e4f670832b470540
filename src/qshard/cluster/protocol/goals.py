"""What is not given stays as the run has stored it.

The leader merges, under the lock that orders all changes, so no command undoes another's.
"""

from msgspec.structs import replace

from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.options import DEFAULTS, JobOptions, Options
from qshard.errors import InputError, RefusedError
from qshard.procedures.kinds import procedure_at
from qshard.storage.manifest import RunEntry


def job_options_for(entry: RunEntry | None, given: Options, is_private: bool) -> JobOptions:
    """Without a rank count a private cluster takes the fewest, and a standing one its slots."""
    stored = records.goal_of(entry) if entry else None
    options = given.applied_to(stored.options if stored else DEFAULTS)
    if options.ranks is None:
        return replace(options, ranks=options.min_ranks) if is_private else options
    if options.ranks < options.min_ranks:
        refusal = f"refused: --ranks is {options.ranks}, and --min-ranks is {options.min_ranks}"
        if given.ranks is None or given.min_ranks is None:
            kept = "--ranks" if given.ranks is None else "--min-ranks"
            refusal += f". The run keeps its {kept} unless you give another"
        raise RefusedError(refusal)
    return options


def goal_for(entry: RunEntry, given: calls.GivenGoal, is_private: bool) -> calls.Goal:
    steps, save_state = given.steps, given.save_state
    if stored := records.goal_of(entry):
        steps, save_state = steps or stored.steps, save_state or stored.save_state
    if steps is None:
        raise InputError("this run never got as far as storing its length. Give --steps")
    options, planned = job_options_for(entry, given.options, is_private), given.planned_with
    if planned and (planned.storage, planned.layout) != (options.storage, options.layout):
        raise InputError(
            "another command has changed the run's --storage or --layout while this one planned. "
            "Give this command again"
        )
    reader = None if given.reader is None else job_options_for(entry, given.reader, is_private)
    if stored and stored.reader and not (planned or procedure_at(entry).has_converged):
        reader = reader or options  # A reader has left it halfway, perhaps beyond its length.
    return calls.Goal(steps, save_state or "final", options, given.repair_only, reader)
