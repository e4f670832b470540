"""A machine with an empty cache takes compiled kernels from one like it."""

import asyncio
from contextlib import AsyncExitStack, closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from qshard import __version__
from qshard.cluster.admin.standing import init_cluster
from qshard.cluster.node.kernel_sharing import _dial, _find_peers, fetch_kernels, serve_kernels
from qshard.cluster.protocol import calls, kernels, orders
from qshard.numerics.code_files import CodeSet, digest, read_code, write_code
from qshard.wire.channel import listen
from qshard.wire.cluster_file import (
    LOOPBACK,
    ClusterFile,
    Coordinator,
    SharedDirectory,
    read_cluster_file,
)
from tests.support.clusters import (
    LENIENT,
    StandingCluster,
    assert_matches_reference_run,
    said,
    steps_in,
    train,
)
from tests.support.linked_cache import use_linked_cache

KEY = bytes(32)
FIRST, SECOND = "ab/qshard.first-01-cpu.code", "cd/qshard.second-02-cpu.code"
FILES = {FIRST: b"one", SECOND: b"two"}


def code_set(root, files=()):
    for name in files:
        write_code(root, name, FILES.get(name, b"other"))
    return CodeSet(str(root), "cpu", frozenset(["ab", "cd"]))


def serving(held):
    async def serve(channel):
        await serve_kernels(held, await channel.receive(50), channel, 50)

    return serve


def sending(*messages):
    async def serve(channel):
        await channel.receive(50)
        for message in messages:
            channel.post(message)

    return serve


def fetched(folder, *peers, peers_key=KEY):
    """Return what a new cache holds once a leader has named these peers."""
    own = code_set(folder / "new")

    async def fetch():
        async with AsyncExitStack() as servers:

            async def start(serve, key):
                settings = {"label": orders.LABEL, "kind": kernels.KernelRequest, "timeout_s": 50}
                server = await listen(serve, LOOPBACK, 0, key=key, **settings)
                servers.callback(server.close)
                return server.sockets[0].getsockname()

            holders = kernels.KernelHolders([await start(peer, peers_key) for peer in peers])
            cluster = ClusterFile(
                secret=KEY.hex(),
                data_folder="",
                coordinators=tuple(
                    [Coordinator(*await start(role, KEY)) for role in (sending(), sending(holders))]
                ),
                ledger=SharedDirectory(""),
                timeouts=replace(LENIENT, connect_s=200),
            )
            await asyncio.to_thread(
                fetch_kernels, cluster, own, lambda: len(own.stored_names()) < len(FILES)
            )

    asyncio.run(fetch())
    root = Path(own.root)
    names = [str(path.relative_to(root)) for path in root.rglob("*") if path.is_file()]
    return {name: read_code(root, name) for name in names}


def test_only_files_for_these_sources_and_this_platform_are_sent(tmp_path):
    others = "ef/qshard.first-01-cpu.code", "ab/qshard.first-01-older.code", "ab/mine-01-cpu.code"
    assert fetched(tmp_path, serving(code_set(tmp_path / "peer", [*others, *FILES]))) == FILES


@pytest.mark.parametrize("change", [{"platform": "older"}, {"sources": frozenset(["ab"])}])
def test_a_peer_of_another_kind_sends_nothing(tmp_path, change):
    assert not fetched(tmp_path, serving(replace(code_set(tmp_path / "peer", FILES), **change)))


def test_a_peer_of_another_cluster_is_not_used(tmp_path):
    peer = serving(code_set(tmp_path / "peer", FILES))
    assert not fetched(tmp_path, peer, peers_key=bytes(range(32)))


def test_a_file_that_is_damaged_on_one_peer_comes_from_the_next(tmp_path):
    peers = code_set(tmp_path / "damaged", FILES), code_set(tmp_path / "sound", [FIRST])
    with (tmp_path / "damaged" / FIRST).open("ab") as file:
        file.write(b"!")
    assert fetched(tmp_path, *map(serving, peers)) == FILES


@pytest.mark.parametrize(
    "sent",
    [
        [],
        [kernels.KernelFile(FIRST, b"onf", digest(b"one"))],
        [kernels.KernelFile("ab/qshard.first-01-older.code", b"one", digest(b"one"))],
    ],
    ids=["hangs up", "damaged", "for another platform"],
)
def test_a_peer_that_fails_is_passed_over(tmp_path, sent):
    sound = serving(code_set(tmp_path / "peer", [SECOND]))
    assert fetched(tmp_path, sending(*sent), sound) == {SECOND: FILES[SECOND]}


def test_a_node_with_an_empty_cache_compiles_nothing_and_gives_the_same_bits(
    tmp_path, monkeypatch, capfd
):
    with closing(StandingCluster(tmp_path, share_kernels=True)) as cluster:
        cluster.start(0, slots=2)
        list(train(cluster.client, "first", 1, ranks=2))
        with monkeypatch.context() as patch:
            use_linked_cache(tmp_path / "empty", patch, absent=["*"])
            cluster.start(1, slots=2)
        events = list(train(cluster.client, "a", 3, min_ranks=4))
        assert steps_in(events)[0].active_ranks == 4 and not said(events, "compiling")
        assert_matches_reference_run(cluster.client, "a", events)
    assert "n1 kernel_sharing: took" in capfd.readouterr().err


def test_a_cluster_may_forbid_it(tmp_path, monkeypatch, capfd):
    with closing(StandingCluster(tmp_path, share_kernels=False)) as cluster:
        cluster.start(0, slots=2)
        list(train(cluster.client, "first", 1, ranks=2))
        use_linked_cache(tmp_path / "nearly full", monkeypatch, absent=["*.state.lookup.*"])
        cluster.start(1, slots=2)
        assert steps_in(train(cluster.client, "a", 1, min_ranks=4))
    assert "kernel_sharing:" not in capfd.readouterr().err


def test_a_new_cluster_shares_no_kernels_until_its_owner_says_so(tmp_path):
    init_cluster(path := tmp_path / "cluster.toml")
    assert not read_cluster_file(path).share_kernels
    path.write_text(path.read_text().replace("share_kernels = false", "share_kernels = true"))
    assert read_cluster_file(path).share_kernels
    path.write_text(path.read_text().replace("share_kernels = true", ""))
    assert not read_cluster_file(path).share_kernels


def test_a_client_that_offers_kernels_is_refused_and_never_named(tmp_path):
    offer, relay = orders.Heartbeat(kernels="offered"), (LOOPBACK, 1)
    hello = orders.Hello("new", "new", 0, 0, 1, {}, offer, relay=relay, release=__version__)
    request = kernels.KernelRequest(offer.kernels)

    def reply_to(message, channel):
        channel.send(message, 50)
        while (kind := channel.receive(50)["type"]) in ("KeepAlive", "Record"):
            pass
        return kind

    with closing(StandingCluster(tmp_path, share_kernels=True)) as cluster:
        cluster.start(0, slots=0)
        file = replace(cluster.file, timeouts=replace(LENIENT, connect_s=200))
        assert not _find_peers(file, request)
        address = LOOPBACK, file.coordinators[0].port
        with closing(_dial(address, file, dict, 50)) as client:
            client.preface = [calls.Greeting(__version__)]
            assert reply_to(calls.CountDrains(), client) == "DrainCount"
            assert reply_to(hello, client) == reply_to(offer, client) == "Error"
            assert not _find_peers(file, request)
        with closing(_dial(address, file, dict, 50)) as node:
            assert reply_to(orders.KeepAlive(name="new"), node) == "Welcome"
            assert reply_to(replace(hello, plans={"unknown": ""}), node) == "Release"
            assert _find_peers(file, request) == (relay,)
