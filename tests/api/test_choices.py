"""Settings of another library are refused as bad input."""

import pytest
from scipy.optimize import minimize

import qshard


@pytest.mark.parametrize("keyword", ["optimizer", "ansatz", "penalties"])
@pytest.mark.parametrize("foreign", [minimize, (minimize, minimize)])
def test_foreign_settings_are_refused(keyword, foreign, tmp_path, cluster):
    with pytest.raises(qshard.InputError, match="mapping of its fields"):
        qshard.solve("lih", run=tmp_path / "run", cluster=cluster, **{keyword: foreign})


@pytest.mark.parametrize(
    ("function", "keyword"),
    [
        *(
            ("train", each)
            for each in ("run", "warm_start", "pool", "on_step", "layout", "cluster")
        ),
        *(("simulate", each) for each in ("amplitudes", "marginals", "largest", "shots", "seed")),
        *(("analyze", each) for each in ("amplitudes", "observables")),
        ("write_qasm", "circuit"),
    ],
)
def test_a_foreign_argument_is_bad_input(function, keyword, tmp_path, cluster):
    circuit = qshard.parse_qasm("input float a; qubit q; U(a, 0, 0) q;")
    operator = qshard.PauliSum.from_terms([(1.0, "Z0")])
    usual = {
        "train": {"hamiltonian": operator, "run": tmp_path / "run", "steps": 1, "cluster": cluster},
        "simulate": {"shots": 1, "cluster": cluster},
        "analyze": {"cluster": cluster},
    }
    with pytest.raises(qshard.InputError):
        getattr(qshard, function)(
            **{"circuit": circuit, **usual.get(function, {}), keyword: object()}
        )
