"""Seeded quantum functions of one number, and their comparison with `default.qubit`.

Derivatives are compared with finite differences of its values, since some of its own are wrong.
"""

import numpy as np
import pennylane as qml
from scipy.stats import unitary_group

from qshard.adapters.pennylane import QshardDevice
from tests.support.qnodes import close, derivative

LABELS = [0, 1, 2, 3], [3, 1, 0, 2], ["b", 7, "a", 0], [4, 9, 2, 6]
SPARE = [f"s{k}" for k in range(8)]
UNITARY = unitary_group.rvs(4, random_state=5)
SHOTS, STEP = 20_000, 1 / 64
STENCILS = {
    1: np.array([3, -32, 168, -672, 0, 672, -168, 32, -3]) / 840 / STEP,
    2: np.array([-9, 128, -1008, 8064, -14350, 8064, -1008, 128, -9]) / 5040 / STEP**2,
}


def unit_vector(a):
    return qml.math.stack([0.6 * qml.math.cos(a), 0 * a, 0.8 + 0 * a, 0.6 * qml.math.sin(a)])


def measure_and_reuse(a, w):
    qml.cond(qml.measure(w[0], reset=True), qml.RY)(a, w[1])


STARTS = [
    lambda a, w: None,
    lambda a, w: qml.BasisState(np.array([0, 1, 0]), w[:3]),
    lambda a, w: qml.StatePrep(UNITARY[0], w[:2]),
    lambda a, w: qml.StatePrep(unit_vector(a), w[:2]),
]
ROTATIONS = [
    lambda a, w: qml.RX(a, w[0]),
    lambda a, w: qml.RY(a, w[0]),
    lambda a, w: qml.CRZ(a, w[:2]),
    lambda a, w: qml.IsingXY(a, w[:2]),
    lambda a, w: qml.PauliRot(a, "XZY", w[:3]),
]
GATES = [
    *ROTATIONS,
    lambda a, w: qml.U3(a, 0.4, -a, w[0]),
    lambda a, w: qml.CRot(0.3, a, 0.2, w[:2]),
    lambda a, w: qml.SingleExcitationPlus(a, w[:2]),
    lambda a, w: qml.DoubleExcitation(a, w),
    lambda a, w: qml.OrbitalRotation(a, w),
    lambda a, w: qml.FermionicSingleExcitation(a, w[:3]),
    lambda a, w: qml.adjoint(qml.MultiRZ(a, w[:3])),
    lambda a, w: qml.ctrl(qml.adjoint(qml.RX(a, w[0])), w[1]),
    lambda a, w: qml.ctrl(qml.GlobalPhase(a), w[:2], control_values=[0, 1]),
    lambda a, w: qml.ctrl(qml.IsingZZ(a, w[:2]), w[2], control_values=[0]),
    lambda a, w: qml.pow(qml.CRY(a, w[:2]), 3),
    lambda a, w: qml.evolve(0.4 * qml.X(w[0]) @ qml.Y(w[1]) + 0.3 * qml.Z(w[2]), a),
    lambda a, w: qml.evolve(0.4 * qml.X(w[0]) + 0.3 * qml.Z(w[0]), a),
    lambda a, w: qml.QubitUnitary(qml.RX.compute_matrix(a), w[0]),
    lambda a, w: qml.AngleEmbedding(qml.math.stack([a, -a]), w[:2], "Y"),
    lambda a, w: qml.TrotterProduct(qml.X(w[0]) + 0.5 * qml.Z(w[0]) @ qml.Z(w[1]), a / 2),
    lambda a, w: qml.QubitUnitary(UNITARY, w[:2]),
    lambda a, w: qml.QFT(w[:3]),
    lambda a, w: qml.Toffoli(w[:3]),
    lambda a, w: qml.Hadamard(w[0]),
    measure_and_reuse,
]


def one_state(w, state):
    return qml.Hermitian(np.diag(np.arange(64) != state).astype(float), [*w, *SPARE[:2]])


OBSERVABLES = [
    lambda a, w: qml.Z(w[0]),
    lambda a, w: -0.5 * qml.X(w[0]) @ qml.Y(w[1]),
    lambda a, w: qml.Z(w[0]) @ qml.Z(w[1]) + 0.5 * qml.Z(w[1]) - 0.5,
    lambda a, w: qml.Hamiltonian([0.5, -0.7], [qml.X(w[0]), qml.Z(w[0]) @ qml.Y(w[2])]),
    lambda a, w: qml.Hermitian((UNITARY + UNITARY.conj().T) / 2, w[:2]),
    lambda a, w: qml.Projector([0, 1], w[:2]) @ qml.Hadamard(w[2]) + qml.X(w[3]),
    lambda a, w: qml.s_prod(qml.math.sin(a), qml.X(w[0])) + qml.Z(w[1]),
    lambda a, w: one_state(w, 16),
    lambda a, w: one_state(w, 32),
    lambda a, w: qml.prod(*map(qml.Z, [*w, *SPARE])),
]
OPTIONS = {}, {}, {"max_diff": 2}, {"diff_method": "parameter-shift"}, {"cache": True}


class RandomQNode:
    def __init__(self, seed):
        rng = self.rng = np.random.default_rng(seed)
        self.task = self.pick(["values", "values", "shots", 1, 1, 2])
        self.interface = self.pick(["autograd", "jax", "torch"])
        self.labels, self.options = self.pick(LABELS), self.pick(OPTIONS)
        self.batch = self.pick([None, None, None, None, 2, 2 if self.task == "shots" else 1])
        self.steps = [self.step(STARTS), self.step(ROTATIONS), self.step(ROTATIONS[:2])]
        self.steps += [self.step(GATES) for _ in range(rng.integers(1, 5))]
        self.trained = {1, *rng.integers(len(self.steps), size=1 if self.task == 2 else 2).tolist()}
        self.reuses = any(step[0] is measure_and_reuse for step in self.steps)
        kinds = ["expval"] * 3 + ["var", "probs"]
        if not self.reuses:
            kinds += {"values": ["all", "state", "purity"], "shots": ["all"]}.get(self.task, [])
        kinds += ["bit", "negated bit"] * (rng.random() < 0.3 and len(kinds) == 5)
        kinds += ["sample", "counts"] * (self.task == "shots" and not self.batch)
        count = self.pick([1, 1, 1, 2, 2, 5])
        self.wanted = [(self.pick(kinds), *self.step(OBSERVABLES)) for _ in range(count)]
        self.wires = self.pick([None, [*self.labels, *SPARE]])

    def pick(self, choices):
        return choices[self.rng.integers(len(choices))]

    def step(self, choices):
        wires = [self.labels[k] for k in self.rng.permutation(4)]
        return self.pick(choices), *self.rng.uniform(-1, 1, 2).tolist(), wires

    def function(self, x, data, exact=False):
        """`data` is a fixed angle, or a batch. With `exact`, samples become probabilities."""
        for k, (make, slope, offset, wires) in enumerate(self.steps):
            make(slope * (x if k in self.trained else 0.5) + 3 * offset, wires)
        qml.RY(data, self.steps[2][3][0])
        bit = qml.measure(self.labels[0]) if any("bit" in k for k, *_ in self.wanted) else None
        return [self.measurement(x, bit, exact, *each) for each in self.wanted]

    def measurement(self, x, bit, exact, kind, make, slope, offset, wires):
        if kind in ("expval", "var"):
            return getattr(qml, kind)(make(slope * x + offset, wires))
        if "bit" in kind:
            return qml.expval(bit if kind == "bit" else ~bit)
        if kind in ("all", "state"):
            return qml.probs() if kind == "all" else qml.state()
        return getattr(qml, "probs" if exact and kind != "purity" else kind)(wires=wires[:2])

    def data(self):
        return np.array(0.8) if self.batch is None else np.linspace(0.8, 2, self.batch)

    def check(self):
        """Raises the device's refusal, or an `AssertionError` if it gives other values."""
        device = QshardDevice(self.wires, seed=0, ranks=1)
        ours = qml.QNode(self.function, device, **self.options)
        # `default.qubit` would need spare wires for measurements in the middle.
        needs_all = any(kind in ("all", "state") for kind, *_ in self.wanted)
        reference = qml.device("default.qubit", self.wires if needs_all else None)
        node = qml.QNode(self.function, reference, diff_method=None)

        def theirs(x, data, **options):
            """`default.qubit` drops the axis of a batch of one for some observables only."""
            if self.batch != 1:
                return node(x, data, **options)
            return [each[:1] for each in node(x, np.repeat(data, 2), **options)]

        (self.check_derivative if self.task in STENCILS else self.check_values)(ours, theirs)

    def check_values(self, ours, theirs):
        expected = theirs(0.3, self.data(), exact=True)
        found = qml.set_shots(ours, SHOTS if self.task == "shots" else None)(0.3, self.data())
        for (kind, *_), value, wanted in zip(self.wanted, found, expected, strict=True):
            if kind == "sample":
                assert value.shape == (SHOTS, 2)
                value = np.bincount(value @ [2, 1], minlength=4) / SHOTS
            elif kind == "counts":
                value = np.array([value.get(f"{k:02b}", 0) for k in range(4)]) / SHOTS
            assert np.shape(value) == np.shape(wanted), kind
            close(value, wanted, 12 / np.sqrt(SHOTS) if self.task == "shots" else 1e-10)

    def check_derivative(self, ours, theirs):
        def outputs(node, x):
            buffer = self.data()
            results = node(x, buffer)
            if self.interface != "jax":  # JAX may share a buffer that it was given.
                buffer += 1
            return results

        at_fit = outputs(theirs, 0.3)

        def loss(node, x):
            total = x**3
            for k, (value, fit) in enumerate(zip(outputs(node, x), at_fit, strict=True)):
                assert qml.math.shape(value) == np.shape(fit)
                misfit = value - qml.math.convert_like(
                    np.array(fit + k * 0.3), qml.math.detach(value)
                )
                total = total + qml.math.sum(misfit**2)
            return total

        expected = STENCILS[self.task] @ [loss(theirs, 0.3 + k * STEP) for k in range(-4, 5)]
        found = derivative(lambda x: loss(ours, x), 0.3, self.interface, self.task)
        assert found.dtype == float
        close(found, expected, 1e-9 if self.task == 1 else 1e-8)
