"""Reads a stored run by docs/formats.md alone, and computes its state with Qiskit."""

import hashlib
import re
from contextlib import suppress

import msgspec
import numpy as np
from qiskit import QuantumCircuit
from qiskit_aer import AerSimulator


def entry(run):
    """The newest one in a run's directory, if there is one yet."""
    for path in sorted(run.glob("log/" + "[0-9]" * 12), reverse=True):
        with suppress(FileNotFoundError):
            data = path.read_bytes()
            sealed = data[:8] + f"{int(path.name)}\n".encode() + data[40:]
            assert hashlib.sha256(sealed).digest() == data[8:40]
            return msgspec.msgpack.decode(data[40:])["value"]
    return None


def doubles(files, layout):
    """In logical order."""
    physical = np.concatenate([np.fromfile(path, "<f8") for path in files])
    top = len(layout) - 1
    order = [top - layout.index(axis) for axis in range(top, -1, -1)]
    return physical.reshape([2] * len(layout)).transpose(order).ravel()


def digest(values):
    index = np.flatnonzero(values).astype(np.uint64)
    mixed = values[index].view(np.uint64) ^ (index + np.uint64(1)) * np.uint64(0x1E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        mixed = (mixed ^ mixed >> np.uint64(shift)) * np.uint64(factor)
    return f"{int(mixed.sum(dtype=np.uint64)):016x}"


def exact_state(workload, params):
    """Of a circuit from workload.py."""
    text = (workload / "circuit.qasm").read_text()
    circuit = QuantumCircuit(int(re.search(r"qubit\[(\d+)\]", text)[1]))
    for gate, angle, rest in re.findall(r"^(r[xyz]|c[xz])(?:\(t(\d+)\))? (.*)", text, re.M):
        angles = [params[int(angle)]] if angle else []
        getattr(circuit, gate)(*angles, *map(int, re.findall(r"\d+", rest)))
    circuit.save_statevector()
    simulator = AerSimulator(method="statevector", max_parallel_threads=4)
    return np.asarray(simulator.run(circuit).result().get_statevector())


def distance(values, exact):
    """Up to a global phase, which a manifest's JSON leaves out."""
    state = values if len(values) == len(exact) else [1, 1j] @ values.reshape(2, -1)
    phase = np.vdot(state, exact)
    return np.abs(state * phase / abs(phase) - exact).max()
