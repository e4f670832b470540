"""Reading a log in etcd whose counter does not fit its entries, or that is being written."""

import os
import secrets

import pytest

from qshard.storage.envelope import wrap
from qshard.storage.etcd.ledger import OWN_PREFIX, PART_BYTES, EtcdLog
from qshard.storage.register import Register


@pytest.fixture
def log(shared_etcd):
    return shared_etcd.ledger.run_log(secrets.token_hex(8))


@pytest.mark.parametrize("damage", [b"3", b"7", b"x", "no counter", "stray entry", "foreign entry"])
def test_the_newest_intact_entry_is_read_and_can_be_followed(shared_etcd, log, damage):
    register, call = Register(log, int), shared_etcd.client.call
    for value in range(5):
        register.store(value)
    if damage == "no counter":
        call("kv/deleterange", {"key": log._next_key})
    elif damage == "stray entry":
        call("kv/put", {"key": log.locate(104).encode(), "value": bytes(40)})
    elif damage == "foreign entry":
        head = log._write_parts(log.locate(9), wrap(9, b"of another log"))
        call("kv/put", {"key": log.locate(9).encode(), "value": head})
    else:
        call("kv/put", {"key": log._next_key, "value": damage})
    rival = Register(EtcdLog(shared_etcd.client, OWN_PREFIX, log._name), int)
    assert register.load() == rival.load() == 4
    register.store(5)
    assert not rival._log.append(rival.number + 1, b"late")
    assert rival.load() == 5


def test_large_entries_are_whole_though_a_commit_follows_each_request(shared_etcd, log):
    class Overtaken:
        endpoints = ()

        def call(self, method, request):
            answer = shared_etcd.client.call(method, request)
            writer.store(os.urandom(PART_BYTES))
            return answer

    writer = Register(log, bytes)
    for _ in range(3):
        writer.store(newest := os.urandom(PART_BYTES))
    reader = Register(EtcdLog(Overtaken(), OWN_PREFIX, log._name), bytes)
    assert reader.load() == newest and not reader.damaged
