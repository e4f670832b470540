"""The rate of plain loopback sockets with the exchange's cipher: the floor for `remap_loopback`.

    python -m benchmarks.plain_sockets [--flows 16] [--flow-gbit 5]

Each end of a flow is a process. It encrypts a chunk from its part of a vector, sends it, receives
one and decrypts it into that place. There is no packing, label or check of the tag.
"""

import argparse
import ctypes
import multiprocessing
import socket
import statistics
import time

import numpy as np

from benchmarks.slow_pairs import cap_flow
from qshard.exchange.records import _libcrypto

CHUNK_BYTES = 256 << 10


def trade(connection, size_bytes, rounds, barrier):
    library, length = _libcrypto(), ctypes.c_int()
    context, key = library.EVP_CIPHER_CTX_new(), bytes(32)
    library.EVP_CipherInit_ex(context, library.EVP_aes_256_gcm(), None, key, bytes(12), 1)
    vector, box = np.ones(size_bytes, np.uint8), np.zeros(CHUNK_BYTES, np.uint8)
    start, box_at = vector.ctypes.data, ctypes.c_void_p(box.ctypes.data)

    def crypt(target, source):
        library.EVP_CipherInit_ex(context, None, None, None, bytes(12), 1)
        library.EVP_CipherUpdate(context, target, ctypes.byref(length), source, CHUNK_BYTES)

    for _ in range(rounds):
        barrier.wait()
        for at in range(start, start + size_bytes, CHUNK_BYTES):
            crypt(box_at, ctypes.c_void_p(at))
            connection.sendall(box)
            connection.recv_into(box, CHUNK_BYTES, socket.MSG_WAITALL)
            crypt(ctypes.c_void_p(at), box_at)
        barrier.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--flows", type=int, default=16)
    parser.add_argument("--flow-gbit", type=float, help="the most that one flow may carry")
    parser.add_argument("--mib", type=int, default=2048, help="sent each way in a round")
    parser.add_argument("--rounds", type=int, default=11)
    options = parser.parse_args()
    size_bytes = (options.mib << 20) // options.flows // CHUNK_BYTES * CHUNK_BYTES
    context = multiprocessing.get_context("fork")
    barrier, rates = context.Barrier(2 * options.flows + 1), []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for _ in range(options.flows):
            for end in socket.create_connection(listener.getsockname()), listener.accept()[0]:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if options.flow_gbit:
                    cap_flow(end, 1000 * options.flow_gbit)
                context.Process(
                    target=trade, args=(end, size_bytes, options.rounds, barrier)
                ).start()
    for _ in range(options.rounds):
        barrier.wait()
        began = time.perf_counter()
        barrier.wait()
        rates.append(1e-9 * size_bytes * options.flows / (time.perf_counter() - began))
    print(f"{options.flows} flows: {statistics.median(rates):.2f} GB/s each way")


if __name__ == "__main__":
    main()
