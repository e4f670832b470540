"""An all-to-all of plain sockets on limited links, in multiples of its wire time.

PYTHONPATH=. python journal/busy-links/plain_sockets.py MACHINES MBIT CONTROL:PEERS_AT_ONCE...

MACHINES is a power of two. Each sends 8 MiB, four times, with the congestion control CONTROL.
"""

import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from benchmarks.limited_links import Network
from faultlab.rig.sandbox import Sandbox
from tests.support.programs import require_programs

ROUNDS = 4


def connect(me, hosts, port):
    links = {}
    with socket.create_server((hosts[me], port), backlog=len(hosts)) as server:
        for peer in range(me + 1, len(hosts)):
            while peer not in links:
                with suppress(ConnectionRefusedError):
                    links[peer] = socket.create_connection((hosts[peer], port))
            links[peer].sendall(bytes([me]))
        for _ in range(me):
            link, _ = server.accept()
            links[link.recv(1)[0]] = link
    return links


def over_wire_time(me, links, mbit_s, control, at_once):
    for link in links.values():
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, control.encode())

    share = (8 << 20) // len(links)

    def swap(distance, size=share):
        sender = threading.Thread(target=links[me ^ distance].sendall, args=(bytes(size),))
        sender.start()
        links[me ^ distance].recv(size, socket.MSG_WAITALL)
        sender.join()

    def timed(rounds):
        began = time.monotonic()
        for _ in range(rounds):
            list(pool.map(swap, range(1, len(links) + 1)))
        for bit in range(len(links).bit_length()):
            swap(1 << bit, 1)
        return time.monotonic() - began

    with ThreadPoolExecutor(at_once) as pool:
        timed(1)
        return timed(ROUNDS) / (ROUNDS * (8 << 20) * 8e-6 / mbit_s)


if sys.argv[1] == "machine":
    me, hosts, mbit_s = int(sys.argv[2]), sys.argv[3].split(), int(sys.argv[4])
    for port, case in enumerate(sys.argv[5:], 9000):
        control, at_once = case.split(":")
        ratio = over_wire_time(me, connect(me, hosts, port), mbit_s, control, int(at_once))
        if not me:
            print(case, f"{ratio:.2f}", flush=True)
else:
    require_programs("ip", "nft")
    with closing(Sandbox()) as sandbox:
        network = Network(sandbox, int(sys.argv[1]), 1)
        network.limit(int(sys.argv[2]))
        hosts = " ".join(sandbox.addresses[name] for name in network.names)
        command = sys.executable, __file__, "machine"
        started = [
            sandbox.spawn([*command, me, hosts, *sys.argv[2:]], name)
            for me, name in enumerate(network.names)
        ]
        assert not any(each.wait() for each in started)
