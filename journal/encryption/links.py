"""What TLS would cost on the links between ranks, against the handshake and records that they use.

Both ends run in this process, over memory, so the figures are processor time for the two together.
"""

import contextlib
import ssl
import time

import psutil
from qshard.exchange.handshake import Credentials, as_caller, as_listener

from qshard.wire.tls import tls_context

SECRET, LINKS, CHUNK = bytes(32), 500, bytes(1 << 19)


def tls_link():
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = tls_context(SECRET, "", is_server=False).wrap_bio(down, up)
    server = tls_context(SECRET, "", is_server=True).wrap_bio(up, down, server_side=True)
    for end in client, server, client, server:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return client, server


def own_link():
    credentials, sessions = Credentials(SECRET, "", True), []
    caller, listener = as_caller(credentials, 0), as_listener(credentials)
    next(listener)
    proof, _ = caller.send(listener.send(next(caller)[0])[0])
    for end, data in (caller, b""), (listener, proof):
        try:
            end.send(data)
        except StopIteration as finished:
            sessions.append(finished.value)
    return sessions


for make in own_link, tls_link:
    make()
    began, resident = time.process_time(), psutil.Process().memory_info().rss
    links = [make() for _ in range(LINKS)]
    seconds, size = time.process_time() - began, psutil.Process().memory_info().rss - resident
    print(f"{make.__name__}: {1e6 * seconds / LINKS:.0f} us, {size / LINKS / 1024:.0f} KiB a link")

(client, server), room, began = tls_link(), bytearray(len(CHUNK)), time.process_time()
for _ in range(1000):
    client.write(CHUNK)
    left = len(CHUNK)
    while left:
        left -= server.read(left, room)
print(f"TLS: {(time.process_time() - began) / len(CHUNK) * 1e6:.2f} core-seconds a GB")
