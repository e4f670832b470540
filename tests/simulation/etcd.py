"""etcd's keys in memory, behind the interface of `EtcdClient`. The real ledger runs on top."""

from base64 import b64encode
from bisect import bisect_left, insort
from typing import NamedTuple

from qshard.storage.ledger import UnavailableError


class _Pair(NamedTuple):
    value: bytes
    create_revision: int
    mod_revision: int
    version: int


_ABSENT = _Pair(None, 0, 0, 0)
_TARGETS = {
    "VALUE": "value",
    "CREATE": "create_revision",
    "MOD": "mod_revision",
    "VERSION": "version",
}


class Store:
    """Answers at once. `after_write` is given each request that changed a key."""

    endpoints = ()

    def __init__(self):
        self.after_write = lambda request: None
        self._pairs, self._keys, self._revision = {}, [], 1
        self._has_changed = False

    def call(self, method, request):
        self._has_changed = False
        answer = getattr(self, f"_{method.removeprefix('kv/')}")(request)
        self._revision += self._has_changed
        answer["header"] = {"revision": str(self._revision)}
        if self._has_changed:
            self.after_write(request)
        return answer

    def would_succeed(self, request):
        return all(map(self._holds, request.get("compare", ())))

    def _holds(self, condition):
        field = _TARGETS[condition["target"]]
        found, wanted = getattr(self._pairs.get(condition["key"], _ABSENT), field), condition[field]
        if found is None:
            return False
        wanted = wanted if field == "value" else int(wanted)
        outcome = "EQUAL" if found == wanted else "GREATER" if found > wanted else "LESS"
        result = condition.get("result", "EQUAL")
        return outcome != "EQUAL" if result == "NOT_EQUAL" else outcome == result

    def _txn(self, request):
        succeeded, responses = self.would_succeed(request), []
        for operation in request.get("success" if succeeded else "failure", ()):
            ((name, inner),) = operation.items()
            name = name.removeprefix("request")
            responses.append({f"response{name}": getattr(self, name)(inner)})
        return {"succeeded": succeeded, "responses": responses}

    def _range(self, request):
        pairs = ((key, self._pairs[key]) for key in self._keys[self._span(request)])
        return {
            "kvs": [
                {
                    "key": b64encode(key),
                    "value": b64encode(pair.value),
                    "create_revision": str(pair.create_revision),
                    "mod_revision": str(pair.mod_revision),
                }
                for key, pair in pairs
            ]
        }

    def _put(self, request):
        key, revision = request["key"], self._revision + 1
        if (old := self._pairs.get(key, _ABSENT)) is _ABSENT:
            insort(self._keys, key)
        created = old.create_revision or revision
        self._pairs[key] = _Pair(request.get("value", b""), created, revision, old.version + 1)
        self._has_changed = True
        return {}

    def _delete_range(self, request):
        span = self._span(request)
        for key in self._keys[span]:
            del self._pairs[key]
            self._has_changed = True
        del self._keys[span]
        return {}

    def _span(self, request):
        start = request["key"]
        stop = request.get("range_end", start + b"\0")
        return slice(bisect_left(self._keys, start), bisect_left(self._keys, stop))


def written_key(request):
    """One of the keys that a request may change, or None if it only reads."""
    if "Key" in request:  # A bucket's write.
        return f"/{request['Key']}".encode()
    if "value" in request:
        return request["key"]
    changes = (op for each in request.get("success", ()) for op in each.items())
    return next((inner["key"] for name, inner in changes if name != "request_range"), None)


class Line:
    """A coordinator's client. A call takes time, so anything can happen between two of them.

    `write` makes each call that may change a key, or fails to.
    """

    endpoints = ()

    def __init__(self, process, store, write):
        self._process, self._store, self._write = process, store, write

    def call(self, method, request):
        world = self._process.world
        world.sleep(0.0005 + 0.1 * world.rng.random() ** 8)
        if self._process.host.is_cut_off:
            world.sleep(5)
            raise UnavailableError("etcd gave no answer")
        if written_key(request):
            return self._write(self._process, method, request)
        return self._store.call(method, request)
