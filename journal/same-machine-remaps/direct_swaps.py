"""Two ways to swap blocks between processes with no buffer between them.

usage: direct_swaps.py attach|shared|collapsed QUBITS RANKS LOWEST_SWAPPED_BIT

`attach` uses process_vm_readv and process_vm_writev on private vectors. `shared` puts all
vectors in shared memory, and `collapsed` also forces huge pages on them (Linux 6.1 or later).
"""

import ctypes
import mmap
import os
import sys
import time

import numpy as np

from qshard.exchange.fabric import Fabric
from qshard.exchange.mesh import Mesh
from qshard.kernels.movement.blocks import swap_blocks
from qshard.kernels.team import Team, allocate
from qshard.numerics.jit import load_entries

MAP_FIXED, MADV_COLLAPSE, HUGE_PAGE, PIECE = 16, 25, 2 << 20, 1 << 14
way, (qubits, ranks, lowest) = sys.argv[1], map(int, sys.argv[2:])
count = ranks.bit_length() - 1
bits = qubits - count
libc = ctypes.CDLL(None, use_errno=True)
for call in libc.process_vm_readv, libc.process_vm_writev:
    call.argtypes = [ctypes.c_long] * 6
load_entries()
fabric = Fabric(ranks)
libc.mmap.argtypes, libc.mmap.restype = [ctypes.c_long] * 6, ctypes.c_long
libc.madvise.argtypes = [ctypes.c_long] * 3
whole = allocate(1 << qubits)  # for its aligned address
flags = mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | MAP_FIXED
assert libc.mmap(whole.ctypes.data, whole.nbytes, 3, flags, -1, 0) == whole.ctypes.data


def attach(mesh, vector):
    places = [np.frombuffer(each, np.int64) for each in mesh.all_gather(where(vector))]
    run = min(1 << lowest, PIECE)
    index = np.arange(0, 1 << bits - count, run)
    offsets = 8 * (index % (1 << lowest) + (index >> lowest << lowest + count))
    buffer, calls = allocate(PIECE), []
    whole_buffer = np.array([buffer.ctypes.data, 8 * PIECE])
    for peer in (mesh.rank ^ distance for distance in range(1, ranks)):
        pid, base = places[peer].tolist()
        for piece in np.split(offsets, 2)[mesh.rank < peer].reshape(
            -1, min(PIECE // run, len(offsets) // 2)
        ):
            sizes = np.full(len(piece), 8 * run)
            theirs = np.column_stack([base + 8 * (mesh.rank << lowest) + piece, sizes])
            ours = np.column_stack([vector.ctypes.data + 8 * (peer << lowest) + piece, sizes])
            rows = vector.reshape(-1, run), (ours[:, 0] - vector.ctypes.data) // (8 * run)
            calls.append(
                (pid, theirs.ctypes.data, ours.ctypes.data, len(piece), rows, theirs, ours)
            )

    def remap():
        for pid, theirs, ours, runs, (rows, which), *_ in calls:
            assert libc.process_vm_readv(pid, whole_buffer.ctypes.data, 1, theirs, runs, 0) > 0
            assert libc.process_vm_writev(pid, ours, runs, theirs, runs, 0) > 0
            rows[which] = buffer[: runs * run].reshape(runs, run)

    return remap


def where(vector):
    return np.array([os.getpid(), vector.ctypes.data]).tobytes()


def share(mesh):
    peers, base, team = mesh.rank ^ np.arange(1, ranks), whole.ctypes.data >> 3, Team(1)
    mask = (1 << bits) - 1 - (ranks - 1 << lowest)
    top = 1 << mask.bit_length() - 1
    half = top * (mesh.rank < peers)
    ours = base + (mesh.rank << bits) + (peers << lowest) + half
    theirs = base + (peers << bits) + (mesh.rank << lowest) + half
    return lambda: team.run(swap_blocks, ours, theirs, mask ^ top)


for rank in range(ranks):
    if os.fork():
        continue
    mesh = Mesh(fabric, rank, fabric.addresses, 0, b"")
    vector = allocate(1 << bits) if way == "attach" else whole[rank << bits : rank + 1 << bits]
    if way == "collapsed":
        vector[:: HUGE_PAGE // 8] = 1
        assert libc.madvise(vector.ctypes.data, vector.nbytes, MADV_COLLAPSE) == 0
    vector[:] = rank
    remap = attach(mesh, vector) if way == "attach" else share(mesh)
    for _ in range(4):
        mesh.all_gather(b"")
        start = time.monotonic()
        remap()
        mesh.all_gather(b"")
        if rank == 0:
            print(f"{1000 * (time.monotonic() - start):.0f}", end=" ms ", flush=True)
    os._exit(0)
for _ in range(ranks):
    os.wait()
print()
