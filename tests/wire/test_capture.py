"""A capture of all traffic between the machines of a private network, during real runs."""

import subprocess
import sys

import numpy as np
import pytest

from faultlab.faults.network import rules
from faultlab.rig.cluster import COORDINATOR_PORT, FIRST_RANK_PORT, Cluster, Setup
from faultlab.rig.edits import edit_product
from faultlab.rig.jobs import compile_kernels
from faultlab.rig.lab import QSHARD, Lab
from qshard import formats
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from tests.support.programs import require_programs

QUBITS, RELAY_PORT = 10, 9999
WITHOUT_TLS = {
    "wire/channel.py": {
        "port, ssl=context, ssl_handshake_timeout=timeout_s": "port",
    },
    "wire/gate.py": {"ssl=self._context,": "", "ssl_handshake_timeout=self._timeout_s,": ""},
    "wire/blocking.py": {"context.wrap_socket(plain)": "plain.dup()"},
}
"""No setting turns TLS off, so a changed copy of the product shows what the search can find."""


def write_problem(folder):
    """The files' paths, and the numbers that must stay private."""
    rng, builder = np.random.default_rng(5), CircuitBuilder(QUBITS)
    for _ in range(3):
        for qubit in range(QUBITS):
            builder.add("ry", [qubit], [builder.parameter()])
        for qubit in range(QUBITS):
            builder.cx(qubit, (qubit + 1) % QUBITS)
    circuit, params = builder.build(), rng.uniform(0.1, 3, 3 * QUBITS)
    terms = [f"{pauli}{k} {pauli}{k + 1}" for k in range(QUBITS - 1) for pauli in "XZ"]
    coefficients = rng.uniform(0.1, 1, len(terms))
    hamiltonian = PauliSum.from_terms(list(zip(coefficients, terms, strict=True)))
    paths = [folder / name for name in ("circuit.qasm", "hamiltonian.txt", "start.params")]
    paths[0].write_text(formats.write_qasm(circuit))
    paths[1].write_text(formats.write_operator(hamiltonian))
    paths[2].write_text(formats.write_params(params))
    amplitudes = abs(reference.state(circuit, params))
    return paths, {"parameter": params, "coefficient": coefficients, "amplitude": amplitudes}


def holds(data, numbers):
    """As a double of either sign and byte order at any offset, to 13 digits, or as text."""
    for offset in range(min(8, len(data))):
        for order in "<>":
            count = (len(data) - offset) // 8
            doubles = np.sort(abs(np.frombuffer(data, f"{order}f8", count, offset)))
            low, high = (doubles.searchsorted(numbers * (1 + side)) for side in (-1e-13, 1e-13))
            if (low < high).any():
                return True
    return any(repr(float(number))[:14].encode() in data for number in numbers)


def leaks(folder, setup, edits):
    """Train and simulate. Returns the kinds of number that each port's connections held."""
    require_programs("ip", "nft", *["etcd"] * (setup.ledger == "etcd"))
    (circuit, hamiltonian, params), private = write_problem(folder)
    (capture := folder / "capture").mkdir()
    found = None
    with Lab(folder / "lab") as lab:
        compile_kernels(lab)
        for file, changes in edits.items():
            edit_product(lab, file, changes)
        command = sys.executable, "-m", "faultlab.faults.relay", RELAY_PORT, -1, 0, capture
        relay = lab.sandbox.spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert relay.stdout.readline() == b"listening\n"
        redirect = f"tcp flags syn redirect to :{RELAY_PORT}"
        # The hub routes nothing, so the only way between machines is through the relay.
        with (
            rules(lab, redirect, hook="nat hook prerouting"),
            rules(lab, "drop", hook="filter hook forward"),
        ):
            cluster = Cluster(lab, setup)
            lab.sandbox.add_machine("client")
            common = "--params", params, "--cluster", cluster.file, "--ranks", setup.nodes
            for arguments in (
                ("train", circuit, hamiltonian, "--run", "a", "--steps", 3),
                ("simulate", circuit, "--largest", 20),
            ):
                client = lab.sandbox.spawn([*QSHARD, *arguments, *common], "client")
                assert client.wait(600) == 0
        relay.communicate(timeout=60)
        found = {}
        for path in capture.iterdir():
            if data := path.read_bytes():
                kinds = {kind for kind, numbers in private.items() if holds(data, numbers)}
                found.setdefault(int(path.name.partition("-")[0]), set()).update(kinds)
    assert found is not None, lab.recorder.entries[-3:]
    return found


@pytest.mark.parametrize(("ledger", "nodes"), [("directory", 2), ("etcd", 3)])
def test_no_link_holds_a_parameter_a_coefficient_or_an_amplitude(ledger, nodes, tmp_path):
    found = leaks(tmp_path, Setup(ledger, nodes, slots=1, small_disk=None), {})
    assert {COORDINATOR_PORT, FIRST_RANK_PORT} <= found.keys()
    assert not set().union(*found.values()), found


def test_only_the_links_between_ranks_are_readable_if_chunks_are_not_encrypted(tmp_path):
    found = leaks(tmp_path, Setup(nodes=2, slots=1, small_disk=None, encrypt_chunks=False), {})
    assert "amplitude" in found[FIRST_RANK_PORT]
    assert found[COORDINATOR_PORT] == set()


def test_the_search_finds_all_three_without_tls(tmp_path):
    found = leaks(tmp_path, Setup(nodes=2, slots=1, small_disk=None), WITHOUT_TLS)
    assert found[COORDINATOR_PORT] == {"parameter", "coefficient", "amplitude"}
    assert found[FIRST_RANK_PORT] == set()
