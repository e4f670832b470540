from contextlib import contextmanager

import qshard


class Printer(list):
    """The part of IPython's printer that qshard uses."""

    text = list.append

    def break_(self):
        self.append("\n")

    @contextmanager
    def group(self, _indent, opening, closing):
        self.append(opening)
        yield
        self.append(closing)


def shown(value):
    value._repr_pretty_(printer := Printer(), False)
    return "".join(printer)


def test_a_notebook_shows_the_numbers_that_matter_in_a_few_lines(tmp_path):
    molecule = qshard.load_molecule("lih")
    ansatz, solution = qshard.build_ansatz("uccsd", molecule), qshard.solve(molecule, run=tmp_path)
    operator = qshard.chemistry.jordan_wigner(molecule)
    for value in molecule, ansatz, ansatz.circuit, operator, solution:
        assert len(shown(value)) < min(1000, len(repr(value)) / 5)
    assert shown(solution).startswith(f"Solution(\nenergy={solution.energy!r},\n")
    assert "two_body=<float64 array of shape (3, 6, 6, 6, 6)>" in shown(molecule)
    assert f"gates=<{len(ansatz.circuit.gates)} items" in shown(ansatz.circuit)


def test_an_evaluation_a_simulation_and_a_status_lead_with_their_results(tmp_path):
    molecule = qshard.load_molecule("h2o")
    ansatz = qshard.build_ansatz("uccsd", molecule)
    inputs = ansatz.circuit, molecule, ansatz.params
    evaluation = qshard.evaluate(*inputs, gradient=True)
    assert shown(evaluation).startswith(f"Evaluation(\nenergy={evaluation.energy!r},\n")
    assert f"gradient=<float64 array of shape {ansatz.params.shape}>" in shown(evaluation)

    simulation = qshard.simulate(ansatz.circuit, ansatz.params, amplitudes=range(500))
    assert "\namplitudes=<500 items" in shown(simulation)

    qshard.train(*inputs, run=tmp_path, steps=1)
    status = qshard.status(tmp_path)
    assert f"\nenergy={status.energy!r},\n" in shown(status)
    for value in simulation, status:
        assert len(shown(value)) < min(1000, len(repr(value)) / 3)
