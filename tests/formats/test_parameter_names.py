"""Names that come with parameter values are used, or the values are refused."""

import collections
import io
import json
import tracemalloc

import numpy as np
import pandas as pd
import pytest
from qiskit.circuit import Parameter, ParameterVector

import qshard
from qshard.errors import InputError
from qshard.formats import read_params, write_params
from qshard.formats.params import parameter_values


@pytest.fixture
def read(tmp_path):
    def read(content, names):
        (tmp_path / "file").write_bytes(content.encode() if isinstance(content, str) else content)
        return read_params(tmp_path / "file", names).tolist()

    return read


def saved_by(save, *arrays, **named):
    save(stream := io.BytesIO(), *arrays, **named)
    return stream.getvalue()


WRITERS = {
    "row": lambda values: pd.DataFrame([values]).to_csv(),
    "row without index": lambda values: pd.DataFrame([values]).to_csv(index=False),
    "series": lambda values: pd.Series(values).to_csv(),
    "json": json.dumps,
    "json with names": lambda v: json.dumps({"params": [*v.values()], "names": [*v], "step": 3}),
    "npz with names": lambda v: saved_by(np.savez, params=[*v.values()], names=[*v]),
    "printed": repr,
    "lines": lambda values: "".join(f"{name} = {x}\n" for name, x in values.items()),
    "comments": lambda values: "".join(f"{x}  # {name}\n" for name, x in values.items()),
    "savetxt": lambda values: f"# {' '.join(values)}\n{' '.join(map(str, values.values()))}\n",
    "R": lambda v: " ".join(map(json.dumps, v)) + '\n"1" ' + " ".join(map(str, v.values())),
}


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize(
    ("declared", "written"),
    [
        (["theta", "tau"], ["theta", "tau"]),
        (["pi", "na"], ["pi", "na"]),
        (["l1.a", "l1-b"], ["l1.a", "l1-b"]),
        (["t[0]", "t[1]"], ["t.0.", "t.1."]),
        (["_β_0_", "_δ_0_"], ["beta[0]", "delta[0]"]),
        (["params", "shift"], ["params", "shift"]),
    ],
)
def test_values_in_another_order_go_to_their_names(read, writer, declared, written):
    assert read(WRITERS[writer]({written[1]: 0.3, written[0]: 1.1}), declared) == [1.1, 0.3]


@pytest.mark.parametrize(
    "content",
    [
        '{"shift": 0.3, "params": [0.1, 0.2]}',
        saved_by(np.savez, shift=0.3, params=[0.1, 0.2]),
        "{'shift': 0.3, 'params': [0.1, 0.2]}",
        repr({"params": np.array([0.1, 0.2]), "shift": np.float64(0.3)}),
        '{"step": 3, "params": [0.1, 0.2, 0.3], "frozen": ["shift", "params[0]"]}',
        '{"by_size": ["shift", "params[1]", "params[0]"], "params": [0.1, 0.2, 0.3], '
        '"names": ["params[0]", "params[1]", "shift"]}',
        saved_by(np.savez, params=[0.3, 0.1, 0.2], order=[b"shift", b"params[0]", b"params[1]"]),
        saved_by(np.savez, params=[0.1, 0.2, 0.3], settings={"rate": 1}),
        "# params\n0.1\n0.2\n# shift\n0.3\n",
        "# the best params and shift so far, from run 7\n0.1\n0.2\n0.3\n",
        "final values\n0.1 0.2 0.3\n",
        "params,shift\n0.1,0.2,0.3\n",
        "0.1 # first\n0.2\n0.3 # shift\n",
        '"x"\n"1" 0.1\n"2" 0.2\n"3" 0.3\n',
    ],
)
def test_arrays_by_name_and_harmless_words(read, content):
    assert read(content, ["params[0]", "params[1]", "shift"]) == [0.1, 0.2, 0.3]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (",1,0\n0,0.3,1.1\n", "neither names"),
        (",b (rad),a (rad)\n0,0.3,1.1\n", "neither names"),
        ("b,a,loss\n0.3,1.1,\n", "another order"),
        ("# b aa\n0.3 1.1\n", "another order"),
        ("# columns: b a\n0.3 1.1\n", "another order"),
        ("b aa\n0.3\n1.1\n", "another order"),
        ("x,y\n0.3\n1.1\n", "no such input"),
        ("0.3 # b\n1.1 # aa\n", "another order"),
        ("0.3 # b (rad)\n1.1 # a (rad)\n", "another order"),
        ("0.3 1.1 # b a\n", "another order"),
        ("value\n0.3 # b\n1.1 # a\n", "another order"),
        ("# b\n0.3\n# a\n1.1\n", "another order"),
        ('{"params": [0.3, 1.1], "names": ["b", "c"]}', "no such input"),
        ('{"params": [0.3, 1.1], "steepest": ["b", "a"]}', "give their order as 'names'"),
        ("a = np.deg2rad(60)\nb = 1\n", "deg2rad"),
        ("[np.sqrt(2), np.float64(1)]", "np.sqrt"),
        ("np.zeros(2)", "np.zeros"),
        ("[np.int64(2.5), 1]", "np.int64"),
    ],
)
def test_words_that_cannot_be_used_are_not_skipped(read, content, cause):
    with pytest.raises(InputError, match=cause):
        read(content, ["a", "b"])


def test_a_negative_index_is_not_respelled(read):
    with pytest.raises(InputError, match="no such input"):
        read('{"t[0]": 1, "t[-1]": 2, "t[2]": 3}', ["t[0]", "t[1]", "t[2]"])


def test_arrays_under_a_header_in_another_order_are_refused(read):
    with pytest.raises(InputError, match="another order"):
        read("gamma,beta\n1.0,2.0,3.0,4.0\n", ["beta[0]", "beta[1]", "gamma[0]", "gamma[1]"])


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("save", [np.save, np.savez, np.savez_compressed])
def test_no_flipped_bit_of_a_numpy_file_gives_a_traceback(read, save):
    whole, refused = saved_by(save, np.array([0.5, 1.5])), 0
    for bit in range(8 * len(whole)):
        (damaged := bytearray(whole))[bit // 8] ^= 1 << bit % 8
        try:
            read(bytes(damaged), None)
        except InputError:
            refused += 1
    assert refused > len(whole)


def test_an_archive_is_unpacked_only_as_far_as_needed_and_allowed(read, monkeypatch):
    state = np.zeros(1 << 22)
    both = saved_by(np.savez_compressed, params=[0.5], state=state)
    tracemalloc.start()
    assert read(both, ["a"]) == [0.5]
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak - (512 << 20) < state.nbytes / 2  # The file is read into a buffer of the limit.
    monkeypatch.setattr("qshard.formats.params.MAX_TEXT_BYTES", 1 << 20)
    with pytest.raises(InputError, match="more than 1 MiB"):
        read(saved_by(np.savez_compressed, state=state), ["a"])


@pytest.fixture
def circuit():
    builder = qshard.CircuitBuilder(2)
    builder.ry(builder.parameter("gamma"), 0)
    builder.ry(builder.parameter("beta"), 1)
    return builder.build()


@pytest.mark.parametrize(
    "values",
    [
        pd.Series({"beta": 0.3, "gamma": 1.1}),
        pd.DataFrame([{"beta": 0.3, "gamma": 1.1}]).iloc[-1],
        collections.namedtuple("Angles", "beta gamma")(0.3, 1.1),
        pd.Series([1.1, 0.3]),
        pd.Series([9, 1.1, 0.3])[1:],
    ],
)
def test_labels_from_python_are_names(circuit, values):
    assert parameter_values(values, circuit.parameters).tolist() == [1.1, 0.3]
    assert circuit.bind(values) == circuit.bind([1.1, 0.3])


@pytest.mark.parametrize(
    "values", [{0.3, 1.1}, pd.DataFrame([[0.3, 1.1]]), pd.Series([1.1, 0.3]).sort_values()]
)
def test_values_from_python_without_one_order_are_refused(circuit, values):
    for use in circuit.bind, lambda each: parameter_values(each, circuit.parameters), write_params:
        with pytest.raises(InputError):
            use(values)


@pytest.mark.parametrize("wrong", [{"qubits": {0: 1, 1: 0}}, {"qubits": {1, 0}}, {"prefix": None}])
def test_compose_takes_no_order_from_a_set_or_from_keys(circuit, wrong):
    with pytest.raises(InputError, match=next(iter(wrong))):
        circuit.compose(circuit, **wrong)


@pytest.mark.parametrize(
    "text",
    [
        "# gamma(rad) beta(rad)\n2.0 0.5\n",
        "# gamma [rad], beta [rad]\n2.0, 0.5\n",
        "# gamma/rad,beta/rad\n2.0,0.5\n",
        "# Gamma Beta\n2.0\n0.5\n",
        "2.0  # gamma(rad)\n\n0.5  # Beta\n",
        "2.0  # Gamma, before beta\n0.5  # Beta(rad)\n",
        "# gamma/beta\n2.0 0.5\n",
        "# the file has gamma first, and then the mixer's beta\n2.0 0.5\n",
    ],
)
def test_loosely_spelled_names_never_move_a_value(read, text):
    assert read(text, ["gamma", "beta"]) == [2.0, 0.5]
    with pytest.raises(InputError, match=r"another order.*exact name"):
        read(text, ["beta", "gamma"])


def test_comments_that_state_two_orders_are_refused(read):
    with pytest.raises(InputError, match="two orders"):
        read("# b a\n1 # a\n2 # b\n", ["a", "b"])


@pytest.mark.parametrize(
    "title", ["# gamma fixed", "# Gamma point", "# best beta", "gamma values", "p1;p2", "x_0,x_1"]
)
def test_a_title_that_gives_no_other_order_is_skipped(read, title):
    assert read(f"{title}\n0.5\n2.0\n", ["beta", "gamma"]) == [0.5, 2.0]


@pytest.mark.parametrize(
    "title", ["# gamma bta", "# gamma first", "# gamma fixed\n# best beta", "p2;p1", "g,b"]
)
def test_a_title_that_may_give_another_order_is_refused(read, title):
    with pytest.raises(InputError, match=r"another order|no such input"):
        read(f"{title}\n0.5\n2.0\n", ["beta", "gamma"])


@pytest.mark.parametrize(
    "form",
    [
        "# {0}\n1\n# {1}\n2\n",
        "# {0}(rad)\n1\n\n# {1}(rad)\n2\n",
        "# optimum of QAOA, columns are {0} and {1}\n1 2\n",
        "# {0} in rad, {1} in rad\n1 2\n",
        "# {0} / rad, {1} / rad\n1 2\n",
        "# {0}_opt {1}_opt\n1 2\n",
        "{0} {1}\n1\n2\n",
        "# parameter order is {0}, {1}\n1 2\n",
        "1 # first angle {0}\n2 # second angle {1}\n",
    ],
)
@pytest.mark.parametrize("words", [("beta", "gamma"), ("Beta", "Gamma")])
def test_no_name_in_a_comment_gets_the_other_one_s_value(read, form, words):
    assert read(form.format(*words), ["beta", "gamma"]) == [1, 2]
    try:
        assert read(form.format(*words), ["gamma", "beta"]) == [2, 1]
    except InputError as error:
        assert "another order" in str(error)


@pytest.mark.parametrize(
    "text",
    [
        "# Gamma\n1\n2\n# Beta\n3\n4\n",
        "# gammas\n1\n2\n# betas\n3\n4\n",
        "# order: Gamma(rad), Beta(rad)\n1\n2\n3\n4\n",
        "# these values are in the order gamma, beta\n1\n2\n3\n4\n",
    ],
)
def test_another_order_is_seen_in_any_spelling(read, text):
    with pytest.raises(InputError, match="another order"):
        read(text, ["beta[0]", "beta[1]", "gamma[0]", "gamma[1]"])
    assert read(text, ["gamma[0]", "gamma[1]", "beta[0]", "beta[1]"]) == [1, 2, 3, 4]


@pytest.mark.parametrize(
    "title",
    [
        *("# beta(deg) gamma(deg)", "# Gamma [°], Beta [°]", "# beta/pi gamma/pi", "# degrees"),
        *("# beta(rad) gamma(deg)", "# all angles are in degrees", "# in units of pi"),
        *("# angles measured in degrees", "# initial guess (deg)", "# starting point in degrees"),
        *("angle_deg", "# theta (deg)", "# units: degrees"),
        *("# rotation angle (deg)", "name,degrees", ",angle_deg", "# optimum in units of pi"),
        *("# optimal point in degrees", "# parameters in radians; torsion angle in degrees"),
        *("# radians, not in degrees", "# water at 104.5°", "# times π", "# in half turns"),
        *("# DEGREES, from the last run", "# ethylene torsion scan (deg)", "# benzene_pi"),
    ],
)
def test_a_word_for_another_unit_is_refused_until_a_key_settles_it(read, title):
    with pytest.raises(InputError, match=r"line 1: .*'# unit=radians'"):
        read(f"{title}\n30.0\n60.0\n", ["beta", "gamma"])
    settled = f"# unit=radians\n#{title}\nbeta = 30.0\ngamma = 60.0\n"
    assert read(settled, ["beta", "gamma"]) == [30, 60]


@pytest.mark.parametrize(
    "content",
    [
        "30 # degrees\n60\n",
        "0.5 # pi\n0.25\n",
        "a = 30\nb = 60\n# all in degrees\n",
        '{"params": [30, 60], "unit": "deg"}',
        saved_by(np.savez, params=[30, 60], units="degrees"),
    ],
    ids=["beside", "pi", "below", "json", "npz"],
)
def test_another_unit_is_refused_wherever_it_stands(read, content):
    with pytest.raises(InputError, match="never converted"):
        read(content, ["a", "b"])


@pytest.mark.parametrize(
    "title",
    [
        *("# graph of degree 3", "# angles in [0, pi]", "# beta(ns) gamma(MHz)", "# in radians"),
        *("# degenerate spin states, from the API", "# step 40, gradient 1e-6"),
    ],
)
def test_a_comment_without_another_unit_is_skipped(read, title):
    assert read(f"{title}\n0.5\n2.0\n", ["beta", "gamma"]) == [0.5, 2.0]


def test_pi_may_be_a_value_or_part_of_a_name(read):
    assert read("3.14159 # pi\n-2.356 # -3*pi/4\n", ["beta", "gamma"]) == [3.14159, -2.356]
    assert read("t,t_pi\n0.5,2.0\n", ["t_pi", "t"]) == [2, 0.5]


@pytest.mark.parametrize("header", ["# b_1 b_2 a_1 a_2", "# b1 b2 a1 a2", "# b0 b1 a0 a1"])
def test_a_comment_may_count_from_one(read, header):
    assert read(f"{header}\n1 2 3 4\n", ["b[0]", "b[1]", "a[0]", "a[1]"]) == [1, 2, 3, 4]
    for other in "a[0] a[1] b[0] b[1]", "b[1] b[0] a[0] a[1]", "b[0] a[0] b[1] a[1]":
        with pytest.raises(InputError, match="another order"):
            read(f"{header}\n1 2 3 4\n", other.split())


def test_arrays_that_alternate_by_their_remarks_are_refused(read):
    text = "".join(f"0.5 # layer {k} {name}\n" for k in (1, 2) for name in ("beta", "gamma"))
    with pytest.raises(InputError, match="another order"):
        read(text, ["beta[0]", "beta[1]", "gamma[0]", "gamma[1]"])


@pytest.mark.parametrize("remark", ["layer {k} {name}", "{name}"])
def test_remarks_may_alternate_as_the_inputs_do(read, remark):
    pairs = [(k, name) for k in (0, 1) for name in ("gamma", "beta")]
    text = "".join(f"{k}.5 # {remark.format(k=k, name=name)}\n" for k, name in pairs)
    assert read(text, [f"{name}_{k}" for k, name in pairs]) == [0.5, 0.5, 1.5, 1.5]


def test_a_parameter_vector_takes_a_list_of_values():
    vector, shift = ParameterVector("θ", 2), Parameter("shift")
    builder = qshard.CircuitBuilder(1)
    for name in "shift", "θ[0]", "θ[1]":
        builder.ry(builder.parameter(name), 0)
    circuit, values = builder.build(), {vector: np.array([0.2, 0.3]), shift: 0.1}
    assert parameter_values(values, circuit.parameters).tolist() == [0.1, 0.2, 0.3]
    assert circuit.bind(values) == circuit.bind([0.1, 0.2, 0.3])
    with pytest.raises(InputError, match="ParameterVector 'θ' needs a list of 2"):
        parameter_values(values | {vector: [0.2]}, circuit.parameters)
    with pytest.raises(InputError, match="given twice"):
        parameter_values(values | {vector[0]: 0.4}, circuit.parameters)


def test_a_circuit_may_take_degrees(read):
    assert read("a_deg,b_deg\n30.0,60.0\n", ["b_deg", "a_deg"]) == [60, 30]


def test_remarks_that_begin_with_names_in_another_order_are_refused(tmp_path):
    (path := tmp_path / "angles.txt").write_text("2.0 # gamma: the cost\n0.5 # beta: the mixer\n")
    with pytest.raises(InputError, match="another order"):
        read_params(path, ["beta", "gamma"])
