"""Keeping a rank's threads and memory together, on a machine with several NUMA nodes."""

import ctypes
import os
import platform
from collections.abc import Mapping
from pathlib import Path

from qshard.arrays import Floats

HUGE_PAGE_BYTES = 2 << 20

_NODES = Path("/sys/devices/system/node")
_SYSTEM_CALLS = {
    "x86_64": {"mbind": 237, "set_mempolicy": 238},
    "aarch64": {"mbind": 235, "set_mempolicy": 237},
}
_PREFERRED, _INTERLEAVE = 1, 3


def pin_rank(slot: int, ranks: int) -> None:
    """Call it before the rank starts threads or touches its vectors.

    On one node, the kernel takes pages from that node for as long as it has any. Over several, any
    thread may work on any page, so pages are spread evenly. A container may forbid that.
    """
    if len(cores := _usable_nodes()) < 2:
        return
    nodes = nodes_of(slot, ranks, cores)
    os.sched_setaffinity(0, set().union(*(cores[node] for node in nodes)))
    if len(nodes) > 1:
        _set_policy("set_mempolicy", _INTERLEAVE, nodes=nodes)


def prefer_node(memory: Floats, node: int) -> None:
    """Ask that the whole huge pages of this untouched memory come from one node."""
    start = memory.ctypes.data + -memory.ctypes.data % HUGE_PAGE_BYTES
    if (pages := (memory.ctypes.data + memory.nbytes - start) // HUGE_PAGE_BYTES) > 0:
        _set_policy("mbind", start, pages * HUGE_PAGE_BYTES, _PREFERRED, nodes=[node])


def _set_policy(call: str, *arguments: int, nodes: list[int]) -> None:
    if numbers := _SYSTEM_CALLS.get(platform.machine()):
        mask = sum(1 << node for node in nodes).to_bytes(max(nodes) // 64 * 8 + 8, "little")
        word = ctypes.c_long
        ctypes.CDLL(None).syscall(
            numbers[call], *map(word, arguments), mask, word(8 * len(mask) + 1), word(0)
        )


def nodes_for_threads() -> list[tuple[int, set[int]]]:
    """List the nodes, with their cores, that take this rank's threads in turn.

    There are none unless it may use several, with as many cores on each.
    """
    cores = _usable_nodes()
    return sorted(cores.items()) if len(cores) > 1 and _are_alike(cores) else []


def nodes_of(slot: int, ranks: int, cores: Mapping[int, set[int]]) -> list[int]:
    """An equal share of the nodes, or all of them if some ranks would get fewer cores.

    Neighbouring slots share a node, since they differ in the lowest global bits.
    """
    nodes = sorted(cores)
    if not _are_alike(cores) or (ranks % len(nodes) and len(nodes) % ranks):
        return nodes
    return nodes[slot * len(nodes) // ranks :][: max(1, len(nodes) // ranks)]


def _are_alike(cores: Mapping[int, set[int]]) -> bool:
    return len(set(map(len, cores.values()))) == 1


def _usable_nodes() -> dict[int, set[int]]:
    """Find the cores of each node that this process may run on."""
    allowed = os.sched_getaffinity(0)
    cores = {
        int(node.name[4:]): allowed & {int(core.name[3:]) for core in node.glob("cpu[0-9]*")}
        for node in _NODES.glob("node[0-9]*")
    }
    return {node: usable for node, usable in cores.items() if usable}
