"""Giving a name to a run, and deleting the run that has one.

A name has a log, whose entries say which run it points to. That run's own log and objects are
nested in it under the run's identity. So a writer that is late reaches only its own run.
A run of format 1 or 2 has its entries in the name's log itself, until it is deleted.
"""

import secrets
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from qshard.errors import InputError
from qshard.faults import fault_point
from qshard.storage.ledger import KEPT_ENTRIES, DamagedError, FencedError, Log
from qshard.storage.manifest import Name, RunEntry, RunSpec, identity_of
from qshard.storage.register import Register
from qshard.storage.retention import UNMARKED
from qshard.storage.view import NoSuchRunError, entries_in, load_name


class RunName:
    """One name. Each change to it is a compare and swap, and any method may be repeated."""

    def __init__(self, log: Log) -> None:
        self._log, self._register = log, entries_in(log)

    def read(self) -> Name:
        """What the name means now. A deletion counts from its commit, also before `tidy`."""
        stored = load_name(self._log, self._register)
        if isinstance(stored, RunEntry):
            return Name(identity_of(stored.spec))
        if stored.identity:
            with suppress(DamagedError, InputError):
                if isinstance(last := entries_in(self._log.nested(stored.identity)).load(), Name):
                    return Name("", last.vacancy, (*stored.deleted, *last.deleted))
        return stored

    def identity(self) -> str | None:
        """Of the run that has the name, also if it is damaged. None if that cannot be told."""
        try:
            return self.read().identity or None
        except (DamagedError, InputError):
            return None

    def reserve(self) -> str:
        """The name's vacancy. A folder gets a new one, since its deletion leaves no record."""
        if self._register.load() is None:
            with suppress(FencedError):
                self._register.store(Name(vacancy=secrets.token_hex(8)))
        return self.read().vacancy

    def fill(self, vacancy: str, identity: str, write_run: Callable[[Log], None]) -> None:
        """Point to a new run, which `write_run` stores, unless a rival has filled this vacancy.

        Raises `NoSuchRunError` if the run that filled it has been deleted.
        """
        while (name := self.read()).vacancy == vacancy and not name.identity:
            if self._register.value is None:  # So that a run beside an empty log means damage.
                with suppress(FencedError):
                    self._register.store(name)
                continue
            write_run(self._log.nested(identity))
            fault_point("run.naming")
            with suppress(FencedError):
                return store_name(self._register, Name(identity, vacancy, name.deleted))
        stored = self._register.value
        if identity not in (name.identity, isinstance(stored, Name) and stored.identity):
            self._log.remove_nested(identity)  # The vacancy is gone, so nothing can point to it.
        if name.vacancy != vacancy:
            raise NoSuchRunError("the run has been deleted")
        return None

    def deleter(self, identity: str | None) -> Callable[[], None] | None:
        """The one write that deletes this run, or None if it has not got the name.

        It raises `FencedError` if anything was written to the run in between. Without an
        identity, it is for a name whose log cannot be read. Creations that were interrupted go too.
        """
        register, deleted = self._register, self._log.nested_identities()
        try:
            stored = load_name(self._log, register)
        except (DamagedError, InputError):
            if identity:
                raise
            deleted.append(UNMARKED)
        else:
            if isinstance(stored, RunEntry):
                if identity_of(stored.spec) != identity:
                    return None
                deleted.append(UNMARKED)
            elif stored.identity != identity:
                return None
            else:
                deleted = sorted({stored.identity, *deleted} - {*stored.deleted})
                register = entries_in(self._log.nested(stored.identity))
                with suppress(DamagedError, InputError):
                    if isinstance(register.load(), Name):
                        return None
        return partial(store_name, register, Name("", secrets.token_hex(8), tuple(deleted)))

    def tidy(self) -> None:
        """Remove what deleted runs have left in the ledger. The name stays listed until then."""
        listed = self._log.nested_identities()
        name = self.read()
        if name.deleted:
            self._log.discard_shards(name.deleted)
        if UNMARKED in name.deleted:
            self._log.discard_objects()
        for identity in set(listed) & set(name.deleted):
            self._log.nested(identity).discard_objects()
        if name.deleted and not name.identity and name != self._register.value:
            store_name(self._register, name)
        for identity in listed:
            if identity in name.deleted:
                self._log.remove_nested(identity)


def store_name(register: Register[RunEntry | Name], name: Name) -> None:
    """The first write decides. The others make it every entry that is kept, against damage."""
    register.store(name)
    with suppress(FencedError):
        for _ in range(KEPT_ENTRIES - 1):
            register.store(name)


def deleted_under(log: Log) -> set[str]:
    """List the identities that a name's log shows as deleted. A damaged one shows none."""
    with suppress(DamagedError, InputError):
        return set(RunName(log).read().deleted)
    return set()


def has_deleted(log: Log, spec: RunSpec) -> bool:
    """Tell whether a name's log shows that this very run was deleted."""
    return not deleted_under(log).isdisjoint({spec.identity, identity_of(spec)})


def is_taken(log: Log) -> bool:
    """Whether a name is listed. One whose deletion was interrupted is, so that it is repeated."""
    try:
        stored = load_name(log, entries_in(log))
    except (DamagedError, InputError):
        return True
    if isinstance(stored, RunEntry) or stored.identity:
        return True
    return UNMARKED in stored.deleted and log.has_objects()
