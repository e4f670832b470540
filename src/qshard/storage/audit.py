"""What a run keeps of its audits, in which machines repeat each other's work."""

from msgspec import Struct, field


class Audit(Struct, frozen=True, omit_defaults=True):
    """The state of a run's audits."""

    step: int = field(name="step", default=0)
    """The last that has passed one."""
    snapshot: str = field(name="snapshot", default="")
    """The hash of a blob with a training as it stood then."""
    is_owed: bool = field(name="is_owed", default=False)
    """Whether several machines have computed something since."""
    is_interim: bool = field(name="is_interim", default=False)
    """Whether that audit was made on the way, so that even a lone machine owes a last one."""
    deferred: tuple[str, ...] = field(name="deferred", default=())
    """Snapshots of later steps that are still to be repeated, since a machine left after each."""
    doubt: str = field(name="doubt", default="")
    """What an audit has found that failed. The run does not go on while this is set."""
