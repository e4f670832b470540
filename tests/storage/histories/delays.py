"""Requests to etcd that arrive after their sender has given up on them."""

import random
import threading
from contextlib import suppress

from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import UnavailableError

DELAYED_SHARE = 0.3


def is_change(method, request):
    changes = (each for each in request.get("success", ()) if "request_range" not in each)
    return method == "kv/put" or any(changes)


def delay_requests():
    """Have some of this process's changes time out at once, and land 0.01 to 3 s later."""

    def deliver(*arguments):
        with suppress(UnavailableError):
            send(*arguments)

    def call_member(client, member, method, request, timeout_s):
        arguments = client, member, method, request, timeout_s
        if is_change(method, request) and random.random() < DELAYED_SHARE:
            threading.Timer(10 ** random.uniform(-2, 0.5), deliver, arguments).start()
            raise UnavailableError("timed out")
        return send(*arguments)

    send, EtcdClient.call_member = EtcdClient.call_member, call_member
