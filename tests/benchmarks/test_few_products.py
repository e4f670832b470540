"""The wide check's answers come from CI vectors of one spin, and share no code with passes."""

import json

import numpy as np
import pytest

import qshard

few_products = pytest.importorskip("benchmarks.few_products")


@pytest.mark.parametrize(("name", "order"), [("cr2", 8), ("ozone", 4)])
def test_the_products_fill_an_irrep_and_give_the_simulated_gradient(name, order, tmp_path):
    few_products.write_products(tmp_path, few_products.symmetric_molecule(name, 12), 1)
    expected = json.loads((tmp_path / "expected.json").read_text())
    inputs = (tmp_path / each for each in ("circuit.qasm", "FCIDUMP", "params.txt"))
    found = qshard.evaluate(*inputs, gradient=True, ranks=3, threads=1)
    assert found.energy == pytest.approx(expected["energy"], abs=1e-10)
    np.testing.assert_allclose(found.gradient, expected["gradient"], rtol=0, atol=1e-10)
    assert expected["amplitudes"] == pytest.approx(924**2 / order, rel=0.05)
    assert expected["share_above_this_part_of_the_rms"]["1e-06"] > 0.99
