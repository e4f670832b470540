"""What a node tells the leader of an error in one of its processes."""

import logging

from qshard.cluster.node.limits import KilledForkerError, exceeded_limit, lasting_cause
from qshard.cluster.protocol import orders
from qshard.errors import AttemptError, CorruptionError, InputError, RefusedError
from qshard.rank.damage import LocatedDamageError
from qshard.storage.disk import is_full_disk
from qshard.storage.ledger import DamagedError, UnavailableError, UnsavedError
from qshard.storage.shard_files import ShardsDamagedError

log = logging.getLogger(__name__)


def failure_of(error: Exception, ticket: int, who: str) -> orders.Failed:
    if isinstance(error, InputError):
        return orders.Failed(ticket, "input", str(error))
    files = _file_trouble(error)
    if isinstance(error, DamagedError):
        return orders.Failed(ticket, "stored", str(error), files=files)
    if isinstance(error, KilledForkerError):
        return orders.Failed(ticket, "crash", f"{who}: {error}")
    if cause_and_remedy := lasting_cause(error):
        message = f"{who}: {str(error) or 'out of memory'}. {cause_and_remedy}"
        return orders.Failed(ticket, "limit", message, files="unsaved" if _is_closed(error) else "")
    if isinstance(error, UnavailableError):
        return orders.Failed(ticket, "resource", f"{who}: {error}", files=files)
    if isinstance(error, AttemptError):
        cause: orders.Cause = "link" if error.suspects else "resource"
        cause = "corruption" if isinstance(error, CorruptionError) else cause
        is_located = isinstance(error, LocatedDamageError)
        return orders.Failed(ticket, cause, f"{who}: {error}", error.suspects, "", is_located)
    if isinstance(error, OSError | MemoryError | RefusedError):
        return orders.Failed(ticket, "resource", f"{who}: {str(error) or 'out of memory'}")
    log.error("%s failed", who, exc_info=error)
    return orders.Failed(ticket, "defect", f"{who}: {error!r}")


def _file_trouble(error: Exception) -> orders.FileTrouble:
    if isinstance(error, ShardsDamagedError):
        return "unreachable" if error.may_pass else ""
    if not isinstance(error, UnavailableError):
        return ""
    if is_full_disk(error):
        return "full"
    return "unsaved" if isinstance(error, UnsavedError) else "unreachable"


def _is_closed(error: Exception) -> bool:
    """Tell whether a save has met a folder that takes no files, and no limit of this process."""
    return isinstance(error, UnsavedError) and not exceeded_limit(error.__cause__ or error)
