"""`solve --states`, `transition` and `export --state`, as a user types them."""

import json

import numpy as np
import pytest

from qshard import formats
from qshard.model import reference
from tests.support.commands import qshard


def test_the_states_of_hydrogen_are_solved_compared_and_exported(tmp_path):
    def last_line(*arguments):
        return qshard(*arguments, cwd=tmp_path).stdout.splitlines()[-1]

    solving = "solve", "H 0 0 0; H 0 0 1", "--states=2", "--run=run"
    found = json.loads(last_line(*solving, "--json"))
    assert found["converged"] and found["energies"] == pytest.approx([-1.1011503, -0.3522906])
    assert last_line(*solving).split()[-2:] == ["1.2457", f"{found['oscillator_strengths'][0]:.5f}"]
    between = json.loads(last_line("transition", "run", "--density-matrices=d.npz", "--json"))
    assert [between["transition_dipole_au"]] == pytest.approx(found["transition_dipoles_au"])
    assert np.load(tmp_path / "d.npz")["two_rdm"].shape == (2, 2, 2, 2)
    last_line("export", "run", "--state=1", "-o", ".")
    circuit = formats.read_circuit(tmp_path / "circuit.qasm")
    params = formats.read_params(tmp_path / "params.txt", circuit.parameters)
    operator = formats.read_hamiltonian(tmp_path / "hamiltonian.txt")
    assert reference.expectation(circuit, operator, params) == pytest.approx(found["energies"][1])
