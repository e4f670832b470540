"""`convert` gives the QNode's own function of the parameters, or refuses."""

import sys
from operator import add

import numpy as np
import pennylane as qml
import pytest
from autograd.tracer import getval
from pennylane import numpy as pnp

from qshard import InputError, evaluate
from qshard.adapters.pennylane import convert
from qshard.model import reference
from tests.support.qnodes import close


def node(angle=lambda x, y: x * y, observable=lambda x: qml.Z(0)):
    def energy(x, y):
        qml.RY(angle(x, y), 0)
        qml.CRY(y, [0, 1])
        return qml.expval(observable(x))

    return qml.QNode(energy, qml.device("default.qubit"))


def then(function):
    return qml.transform(lambda tape: ([tape], lambda results: function(results[0])))


def assert_same_function(qnode):
    circuit, operator, _ = convert(qnode, 0.3, 0.8)
    for point in (0.3, 0.8), (2.0, -1.1):
        close(reference.energy_and_gradient(circuit, operator, point)[0], qnode(*point))


@pytest.mark.parametrize(
    "transform",
    [
        qml.transforms.split_non_commuting,
        qml.transforms.split_to_single_terms,
        then(lambda mean: 1 - mean / 4),
    ],
)
@pytest.mark.parametrize(
    "observable",
    [
        lambda _: -0.7 * qml.Z(0) @ qml.X(1),
        lambda _: 3 * qml.I(0) - qml.Z(1),
        lambda _: qml.Z(0) - 2 * qml.X(1),
    ],
)
def test_a_transforms_coefficients_reach_the_operator(transform, observable):
    assert_same_function(transform(node(observable=observable)))


@pytest.mark.parametrize("device", ["default.qubit", "default.mixed", "qshard.qubit"])
@pytest.mark.parametrize(
    "transform",
    [
        lambda device: qml.noise.insert(device, qml.RX, 0.3, position="all"),
        lambda device: then(lambda mean: 1 - mean / 4)(then(lambda mean: 3 * mean)(device)),
    ],
)
def test_a_transform_of_the_device_counts(device, transform):
    assert_same_function(qml.QNode(node().func, transform(qml.device(device, wires=2))))


@pytest.mark.parametrize(
    "rewrite", [qml.compile, qml.transforms.merge_rotations, qml.transforms.split_non_commuting]
)
def test_a_device_may_rewrite_the_circuit_in_a_way_that_cannot_be_traced(rewrite):
    def energy(x, y):
        qml.RY(0.3, 0)
        return node(observable=lambda _: qml.Z(0) + qml.X(0) @ qml.Z(1)).func(x, y)

    device = qml.device("default.qubit", wires=2)
    assert_same_function(qml.QNode(energy, rewrite(device)))
    with pytest.raises(InputError, match="transform"):
        convert(rewrite(qml.QNode(energy, device)), 0.3, 0.8)


def test_a_rewriting_with_a_tolerance_counts():
    def energy(x, y):
        qml.RY(0.02, 1)
        qml.RY(0.03, 1)
        return node(observable=lambda _: qml.Z(1)).func(x, y)

    device = qml.transforms.merge_rotations(qml.device("default.qubit", wires=2), atol=0.1)
    assert_same_function(qml.QNode(energy, device))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`convert` leaves the rewriting out")
def test_an_angle_that_a_rewriting_drops_by_default_is_dropped():
    def energy(x):
        qml.RX(3e-9, 0)
        qml.RX(4e-9, 0)
        qml.RY(x, 1)
        return qml.expval(qml.Y(0))

    qnode = qml.QNode(energy, qml.transforms.merge_rotations(qml.device("default.qubit", wires=2)))
    assert evaluate(*convert(qnode, 0.3)).energy == pytest.approx(qnode(0.3), abs=1e-10)


@pytest.mark.parametrize("function", [abs, lambda mean: mean**2, lambda mean: min(mean, 50)])
def test_a_transform_that_is_not_linear_is_refused(function):
    with pytest.raises(InputError, match="transform"):
        convert(then(function)(node()), 0.3, 0.8)


@pytest.mark.parametrize(
    "parts",
    [
        {"angle": lambda x, y: x if y < 1e6 else -x},
        {"angle": lambda x, y: max(x, y - 1e6)},
        {"angle": lambda x, y: y if pnp.floor(x / 1e6 + 0.5) else x},
        {"angle": lambda x, y: pnp.arcsin(1e4 * (x - 0.3)) + qml.math.detach(y)},
        {"observable": lambda x: qml.Z(0) if x != 7 else qml.X(0)},
        {"observable": lambda x: qml.s_prod(qml.math.detach(x), qml.Z(0))},
    ],
)
def test_what_would_stay_as_at_the_start_is_refused(parts):
    with pytest.raises(InputError, match="branch"):
        convert(node(**parts), 0.3, 0.8)


def test_angles_with_narrow_domains_convert():
    assert_same_function(node(lambda x, y: pnp.sqrt(x - 0.3) + pnp.arcsin(y / 1.1)))


def test_an_allocated_wire():
    @qml.qnode(qml.device("default.qubit"))
    def energy(x, y):
        qml.RY(x, 0)
        with qml.allocate(1) as [spare]:
            qml.CRY(y, [0, spare])
        return qml.expval(qml.X(0))

    assert_same_function(energy)


def test_torchs_tensors_say_whether_they_are_trained():
    torch = pytest.importorskip("torch")
    fixed = torch.tensor(0.5, dtype=torch.float64)
    trained = torch.tensor([0.25], requires_grad=True)
    qnode = node(lambda x, y: x[0][0])
    converted = convert(qnode, [trained], fixed)
    assert converted.circuit.parameters == ["arg0[0][0]"]
    close(reference.energy_and_gradient(*converted)[0], np.cos(0.25))


@pytest.mark.parametrize(
    "is_near",
    [
        lambda y: qml.math.detach(y) < 1e6,
        lambda y: float(qml.math.toarray(pnp.exp(y))) < 1e60,
        lambda y: qml.math.unwrap([y])[0] < 1e6,
        lambda y: getval(y) < 1e6,
        lambda y: y - 1e6,
    ],
)
def test_a_far_branch_on_a_detached_number_is_refused(is_near):
    with pytest.raises(InputError, match=r"test_converted_qnodes.py:\d+, and a branch"):
        convert(node(lambda x, y: x if is_near(y) else -x), 0.3, 0.8)
    assert sys.getprofile() is None


def test_asking_for_a_type_or_a_fixed_value_is_no_branch():
    def angle(x, y):
        return qml.math.cast_like(qml.math.detach(pnp.array(2)), y) * x

    assert_same_function(node(angle))


@pytest.mark.parametrize(
    "one",
    [
        lambda x: x.size,
        lambda x: x.ndim + 1,
        lambda x: len(x.shape) + 1,
        lambda x: x.dtype.itemsize // 8,
        lambda x: x.T.size,
        lambda x: qml.math.size(x) + len(qml.math.shape(x)) + qml.math.ndim(x),
    ],
)
def test_asking_for_a_shape_is_no_branch(one):
    assert_same_function(node(lambda x, y: one(pnp.array(1.0) * x) * x * y))


@pytest.mark.parametrize(
    "choose",
    [
        lambda y: qml.cond(y, qml.X)(0),
        lambda y: qml.cond(False, qml.Z, elifs=(y, qml.X))(0),
        lambda y: qml.ctrl(qml.H(0), [1], control_values=[y]),
        lambda y: qml.while_loop(lambda left: left)(lambda left: (qml.X(0), 0)[1])(y),
    ],
)
def test_a_branch_that_pennylane_takes_on_a_parameter_is_refused(choose):
    @qml.qnode(qml.device("default.qubit"))
    def energy(x, y):
        qml.RY(x, 0)
        choose(y)
        return qml.expval(qml.Z(0))

    with pytest.raises(InputError, match=r"test_converted_qnodes.py:\d+, and a branch"):
        convert(energy, 0.3, 0.8)


def layered(angles_of):
    @qml.qnode(qml.device("default.qubit", 4))
    def energy(*arguments):
        for wire, angle in enumerate(angles_of(*arguments)):
            qml.RY(angle, wire)
        return qml.expval(qml.dot([1, 2, 3, 4], [*map(qml.Z, range(4))]))

    return energy


def test_a_float_that_is_updated_in_place():
    def ramp(angle, step):
        for _ in range(4):
            yield angle
            angle += step
            step /= 2

    assert_same_function(layered(ramp))


@pytest.mark.parametrize("is_float", [np.isscalar, lambda x: isinstance(x, float)])
def test_a_branch_on_the_type_of_a_float_is_refused(is_float):
    with pytest.raises(InputError, match="cannot be traced"):
        convert(layered(lambda x: [x] * (4 if is_float(x) else 1)), 0.4)


@pytest.mark.parametrize(
    "angles_of",
    [
        lambda a, b: a + b["x"],
        lambda a, _: 2 * a,
        lambda a, _: a if isinstance(a, list) else a[:1],
    ],
)
def test_a_list_that_means_something_else_as_an_array_is_refused(angles_of):
    with pytest.raises(InputError, match="of a list than of an array"):
        convert(layered(angles_of), [0.3, 0.5], {"x": [0.7, 0.2]})


def test_so_is_one_whose_two_meanings_agree_at_the_start():
    with pytest.raises(InputError, match="of a list than of an array"):
        convert(layered(lambda a: add([0.0], a)[:3]), [0.0] * 3)


@pytest.mark.parametrize("angles_of", [lambda a: [*a[0], *a[1]], lambda a: 0.5 * a[:, 1]])
def test_lists_with_one_meaning_convert(angles_of):
    qnode, rows = layered(angles_of), [[0.3, 0.5], [0.7, 0.2]]
    close(reference.energy_and_gradient(*convert(qnode, rows))[0], qnode(np.array(rows)))


def test_a_trained_basis_rotation_is_refused():
    @qml.qnode(qml.device("default.qubit"))
    def energy(x):
        qml.BasisRotation([0, 1], qml.math.real(qml.RY.compute_matrix(x)))
        return qml.expval(qml.Z(0))

    with pytest.raises(InputError, match="an angle of the QNode uses"):
        convert(energy, 0.3)
