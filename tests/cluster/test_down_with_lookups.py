"""`cluster down` beside a coordinator whose name this machine cannot look up."""

import socket
import subprocess
import sys
import threading

import pytest
from msgspec.structs import replace

import qshard
from qshard.wire.cluster_file import write_cluster_file
from tests.support.etcd import eventually


@pytest.mark.parametrize("is_running", [True, False])
def test_it_asks_once_and_believes_those_who_have_told_that_node(
    standing, tmp_path, monkeypatch, is_running
):
    def getaddrinfo(host, *arguments, **options):
        if host == "hangs":
            asked.append(threading.current_thread())
            if asked[-1] is not threading.main_thread():
                is_over.wait()
            raise socket.gaierror
        return look_up(host, *arguments, **options)

    cluster, asked, is_over, look_up = standing(3), [], threading.Event(), socket.getaddrinfo
    cluster.start(*range(0 if is_running else 1, 3), slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2 + is_running)
    first, *others = cluster.file.coordinators
    file = replace(
        cluster.file,
        coordinators=(replace(first, host="hangs"), *others),
        timeouts=replace(cluster.file.timeouts, connect_s=5),
        data_folder=str(tmp_path / "elsewhere"),
    )
    write_cluster_file(path := tmp_path / "client.toml", file)
    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    try:
        if is_running:
            qshard.cluster_down(path)
        else:
            with pytest.raises(qshard.QshardError, match=r"hangs:\d+: its name was not resolved"):
                qshard.cluster_down(path)
    finally:
        is_over.set()
    assert len(asked) == 1
    assert {cluster.nodes.pop(index).wait(60) for index in [*cluster.nodes]} == {0}


def test_a_lookup_that_hangs_does_not_keep_its_process_alive():
    program = """
import asyncio, contextlib, socket, threading
from qshard.wire.lookups import addresses_of

socket.getaddrinfo = lambda *_, **__: threading.Event().wait()
with contextlib.suppress(TimeoutError):
    asyncio.run(asyncio.wait_for(addresses_of("hangs"), 0.1))
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
