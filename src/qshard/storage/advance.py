"""The one change by which a job of any kind gets further."""

from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.storage.audit import Audit
from qshard.storage.growth import Growth
from qshard.storage.history import StoredAnswer, StoredEvent
from qshard.storage.kept_states import in_new_files
from qshard.storage.manifest import PSI, Manifest, RunEntry, SavedState


class Advance(Struct, frozen=True, eq=False, kw_only=True):
    """New values for parts of a run's record. None leaves a part as it is."""

    milestone: int | None = None
    data: bytes | None = None
    manifest: Manifest | None = None
    growth: Growth | None = None
    audit: Audit | None = None
    vectors: dict[str, SavedState] | None = None
    """All that the run keeps. The files of any other are removed."""
    plan: bytes = b""
    """The plan to go on with."""
    other_plans: tuple[str, ...] | None = None
    obsolete_plan: str = ""
    """The hash of a plan that no entry needs any more."""
    events: tuple[StoredEvent, ...] = ()
    answer: StoredAnswer | None = None
    """That of the step, if the run's kind keeps answers."""

    def fields_for(self, entry: RunEntry) -> dict[str, object]:
        """List the fields of `entry` that change, with their new values."""
        names = "milestone", "data", "manifest", "growth", "audit", "other_plans"
        given = {name: getattr(self, name) for name in names}
        fields = {name: value for name, value in given.items() if value is not None}
        fields["checkpoint"] = None
        if self.vectors is not None:
            others = {name: saved for name, saved in self.vectors.items() if name != PSI}
            fields |= {"saved": self.vectors.get(PSI), "other_vectors": others}
            if entry.kept:
                fields["kept"] = in_new_files(entry.kept, self.vectors.values())
        if self.plan:
            fields["spec"] = replace(entry.spec, plan=codec.content_hash(self.plan))
        return fields
