"""Each kind of state is paired with each other kind, in each storage, against NumPy."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.model import reference
from qshard.model.circuit import Gate
from tests.api.test_transition import assert_elements
from tests.compiler.pinned import excitations

QUBITS = 10
OPERATORS = [qshard.PauliSum.from_terms([(0.5, "Z3"), (0.7, "X0 Z1 Y2"), (0.3, "X1 X3")]) + 0.25]
STORAGES = "full", "sector", "irrep", "half"
KINDS = (
    *("phased", "phased sector", "parities"),
    *(f"run in {storage}" for storage in STORAGES),
    *("tapered state", "stored state", "stored full vector", "stored complex vector"),
)


def with_parities(seed):
    builder = qshard.CircuitBuilder(QUBITS).x(0).x(1)
    for qubit in [*range(QUBITS - 2)] * 2:
        builder.pauli_rotation(builder.parameter(), qubit, qubit + 2, paulis="XY")
    return at_random(builder.build(), seed)


def at_random(circuit, seed=0):
    return circuit, np.random.default_rng(seed).normal(size=len(circuit.parameters))


@pytest.fixture(scope="module")
def states(cluster, tmp_path_factory):
    """Map each kind to a state and its amplitudes."""
    molecule = qshard.load_molecule("Li 0 0 0; H 0 0 2.4", active_space=(2, 5))
    folder = tmp_path_factory.mktemp("pairings")
    phased = qshard.CircuitBuilder(QUBITS).x(1).h(0).s(0).cx(0, 2).sx(2).y(3).h(3).build()
    sector = excitations(5, 1, 7).circuit
    sector = replace(sector, gates=[*sector.gates[:2], Gate("s", (0,)), *sector.gates[2:]])
    circuits = at_random(phased), at_random(sector), with_parities(0)
    found = {kind: (one, reference.state(*one)) for kind, one in zip(KINDS, circuits, strict=False)}

    def add(kind, make, system=molecule, state=0, **options):
        make(system, run=folder / kind.replace(" ", "-"), cluster=cluster, **options)
        named = qshard.RunState(folder / kind.replace(" ", "-"), state)
        every = range(1 << QUBITS)
        read = qshard.analyze(run=named.run, state=state, amplitudes=every, cluster=cluster)
        found[kind] = named, np.array([read.amplitudes[k] for k in every])

    for storage in STORAGES:
        add(f"run in {storage}", qshard.solve, ansatz="uccsd", steps=len(found), storage=storage)
    growing = {"name": "adapt", "pool": "pauli"}
    add("tapered state", qshard.solve, state=1, states=2, ansatz=growing, steps=8)
    add("stored state", qshard.exact, state=1, states=2)
    add("stored full vector", qshard.exact, storage="full")
    fields = [(1 + k / 7, f"{axis}{k}") for k in range(QUBITS) for axis in "XYZ"]
    add("stored complex vector", qshard.exact, qshard.PauliSum.from_terms(fields))
    return found


def assert_pair(bra, ket, **resources):
    named, vectors = zip(bra, ket, strict=True)
    found = qshard.transition(*named, operators=OPERATORS, density_matrices=True, **resources)
    assert_elements(found, OPERATORS, *vectors)
    assert abs(qshard.overlap(*named, **resources) - np.vdot(*vectors)) < 1e-12


def test_any_two_kinds_of_state_have_their_elements_with_phases(states, cluster):
    wrong = []
    for number, pair in enumerate(itertools.combinations_with_replacement(KINDS, 2)):
        bra, ket = pair[:: 1 if number % 2 else -1]
        try:
            assert_pair(states[bra], states[ket], ranks=1 + (number % 5 == 0), cluster=cluster)
        except AssertionError:
            wrong.append((bra, ket))
    assert wrong == []


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("storage", ["auto", "full", "irrep"])
def test_circuits_that_keep_only_parities_have_whole_matrices(storage, ranks, cluster):
    pair = [(state, reference.state(*state)) for state in map(with_parities, (1, 2))]
    assert_pair(*pair, storage=storage, ranks=ranks, cluster=cluster)


@pytest.mark.parametrize("storage", STORAGES)
def test_circuits_of_one_irrep_have_their_elements_in_any_storage(storage, cluster):
    circuit = excitations(5, 2, 9, irreps=2).circuit
    pair = [(state := at_random(circuit, seed), reference.state(*state)) for seed in (1, 2)]
    assert_pair(*pair, storage=storage, cluster=cluster)
