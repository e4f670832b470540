"""Labels and units that come with parameter values are obeyed or refused, but never passed over."""

import pytest
from qiskit.circuit import ParameterVector

from qshard import InputError
from qshard.formats import read_params
from qshard.formats.params import parameter_values


def read(folder, text):
    (path := folder / "values.txt").write_text(text, encoding="utf-8")
    return read_params(path, ["a", "b"]).tolist()


@pytest.mark.parametrize(
    "text",
    [
        "# anglesInDegrees\n1\n2\n",
        "angleDeg\n1\n2\n",
        "# angle/˚\n1\n2\n",
        "# unit=grad\n1\n2\n",
        "# Units: cycles\n1\n2\n",
        "# unit=tau\n1\n2\n",
        "# best point, angle_units: mdeg\n1\n2\n",
        "1 # unit = gradi\n2\n",
        "# scale=0.001\n1\n2\n",
        "Winkel in Grad\n1\n2\n",
        "# ángulos en grados\n1\n2\n",
        "# углы в градусах\n1\n2\n",
        "# all values are multiplied by 1000\n1\n2\n",
        "# half angles\n1\n2\n",
        "Values in reverse order\n1\n2\n",
        "# en degres\n1\n2\n",
        "# Winkel/Grad\n1\n2\n",
        "# 単位:度\n1\n2\n",
        "# not radians, kulmat asteina\n45\n90\n",
        '{"params": [1, 2], "comment": "Winkel in Grad"}',
        '{"params": [1, 2], "note": "multiplied by 1000"}',
        '{"params": [1, 2], "note": "in reverse order"}',
        '{"params": [1, 2], "Unit": "deg"}',
        '{"params": [1, 2], "angle_unit": "degrees"}',
        '{"params": [1, 2], "comment": "in degrees"}',
        '{"params": [1, 2], "degrees": true}',
        '{"params": [1, 2], "meta": {"unit": "deg"}}',
    ],
)
def test_another_unit_is_refused_in_any_spelling(tmp_path, text):
    with pytest.raises(InputError, match="radians"):
        read(tmp_path, text)


@pytest.mark.parametrize(
    "text",
    [
        "# grad below 1e-6 after 40 cycles\n1\n2\n",
        "# energy=-1.1 unit=Ha, scale=1.0, noise_scale=0.1, units: rad\n1\n2\n",
        "# lr halved at step 100, learning rate was divided by 10\n1\n2\n",
        "# energy in units of 1 Ha, small change in grad norm\n1\n2\n",
        "# grid 10 x 100\n1\n2\n",
        '{"params": [1, 2], "schedule": "halved every 100 steps"}',
        '{"params": [1, 2], "degrees": false, "unit": "rad"}',
        '{"params": [1, 2], "degree": 3, "run": "runs/pi"}',
    ],
)
def test_words_that_state_no_unit_are_passed_over(tmp_path, text):
    assert read(tmp_path, text) == [1, 2]


@pytest.mark.parametrize("prose", ["# kulmat asteina", "Szögek fokban megadva"])
def test_any_prose_may_explain_values_that_are_too_large_for_radians(tmp_path, prose):
    with pytest.raises(InputError, match=r"line 1.*unit=radians"):
        read(tmp_path, f"{prose}\n45\n90\n")
    assert read(tmp_path, f"{prose}\n1\n2\n") == [1, 2]
    for above in f"# unit=radians\n{prose}", "# step=3 energy=-1", "# in radians", "value":
        assert read(tmp_path, f"{above}\n45\n90\n") == [45, 90]


@pytest.mark.parametrize(
    "text",
    [
        "index value\n0 45\n1 90\n",
        "# optimised parameters\n45\n90\n",
        "# Best angles from run 3\n45\n90\n",
        "# kulmat (rad)\n45\n90\n",
    ],
)
def test_plain_words_above_large_values_are_passed_over(tmp_path, text):
    assert read(tmp_path, text) == [45, 90]


def test_a_series_gives_qiskit_parameters_their_values_by_label():
    series = pytest.importorskip("pandas").Series
    vector, names = ParameterVector("t", 2), ["t[0]", "t[1]"]
    by_element = series([2.0, 1.0], [vector[1], vector[0]])
    for values in by_element, {vector: by_element}, {vector: series([2.0, 1.0], names[::-1])}:
        assert parameter_values(values, names).tolist() == [1, 2]
    assert parameter_values({vector: series([1.0, 2.0])}, names).tolist() == [1, 2]
    with pytest.raises(InputError, match="ParameterVector"):
        parameter_values({vector: series([2.0, 1.0], [1, 0])}, names)
