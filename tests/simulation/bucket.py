"""A bucket's objects in memory, behind S3's interface. The real store runs on top."""

import hashlib

from qshard.storage.ledger import UnavailableError
from qshard.storage.store.bucket import Bucket, RequestError
from qshard.storage.store.bucket_ledger import BucketStore

URL, IDENTITY = "s3://simulated", "identity"
_PAGE = 5


class Objects:
    """Answers at once, with a `status`. `after_write` is given each request that changed a key."""

    def __init__(self):
        self.after_write = lambda request: None
        self.is_down, self.requests = False, 0
        """The second counts those of nodes and clients."""
        self._objects = {}
        self.ledger = _ledger_on(self.call, sleep=None)
        self.ledger.write_label()

    def call(self, method, request):
        return getattr(self, f"_{method}")(request)

    def would_succeed(self, request):
        _, etag = self._objects.get(request["Key"], (None, None))
        return request.get("IfMatch", etag) == etag and not (etag and "IfNoneMatch" in request)

    def ledger_of(self, process, cluster):
        """As a process sees it. A request takes time, so anything can happen between two."""
        world = process.world

        def call(method, request):
            self.requests += 1
            world.sleep(0.005 + 0.1 * world.rng.random() ** 8)
            if self.is_down or (process.host.is_cut_off and not cluster.cuts_spare_store):
                world.sleep(5 * world.rng.random())
                raise UnavailableError("the store gave no answer")
            if method in ("put_object", "delete_object"):
                return cluster.write(process, method, request)
            return self.call(method, request)

        return _ledger_on(call, lambda _: world.sleep(0.05))

    def _get_object(self, request):
        if request["Key"] not in self._objects:
            return {"status": 404, "code": "NoSuchKey"}
        return dict(zip(("Body", "ETag"), self._objects[request["Key"]], strict=True))

    def _put_object(self, request):
        if not self.would_succeed(request):
            return {"status": 412}
        etag = hashlib.md5(request["Body"]).hexdigest()  # So the same bytes get the same again.
        self._objects[request["Key"]] = request["Body"], etag
        self.after_write(request)
        return {"ETag": etag}

    def _delete_object(self, request):
        if self._objects.pop(request["Key"], None):
            self.after_write(request)
        return {}

    def _delete_objects(self, request):
        for each in request["Delete"]["Objects"]:
            self._delete_object(each)
        return {}

    def _list_objects_v2(self, request):
        after, prefix = request.get("ContinuationToken", ""), request["Prefix"]
        keys = sorted(key for key in self._objects if key.startswith(prefix) and key > after)
        page = [
            {"Key": key, "Size": len(self._objects[key][0]), "ETag": self._objects[key][1]}
            for key in keys[:_PAGE]
        ]
        last = page[-1]["Key"] if page else ""
        return {"Contents": page, "IsTruncated": len(keys) > _PAGE, "NextContinuationToken": last}


def _ledger_on(call, sleep):
    def send(method, request):
        try:
            reply = call(method, request)
        except UnavailableError as error:
            raise RequestError(str(error)) from None
        if "status" in reply:
            raise RequestError("refused", reply["status"], reply.get("code", ""))
        return reply

    return BucketStore(Bucket(URL, send, sleep), IDENTITY)
