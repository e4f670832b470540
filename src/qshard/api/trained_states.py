"""Hands out a run's circuit and parameters, with all that is known of their qubits."""

from msgspec.structs import replace

from qshard.api.connection import Cluster, Connection, RunLike, connected, run_ref
from qshard.api.meaning import whole_meaning
from qshard.api.run_states import StateSource, circuit_state
from qshard.arrays import Floats
from qshard.cluster.client.client import RunSnapshot
from qshard.model.circuit import Circuit
from qshard.model.spin_order import in_spin_order


def trained_state(connection: Connection, run: RunSnapshot, index: int = 0) -> StateSource:
    """Find the circuit and parameters of a run's state, and refuse a run that has none.

    Both carry the run's spin order, and the circuit all its meaning.
    """
    source = circuit_state(connection, run, index)
    circuit = source.problem.circuit.with_meaning(whole_meaning(source))
    params = in_spin_order(source.params, circuit.spin_order)
    return source._replace(problem=replace(source.problem, circuit=circuit), params=params)


def trained_circuit(run: RunLike, *, cluster: Cluster = None) -> tuple[Circuit, Floats]:
    """The run's circuit, as far as it has grown, and the parameters of its lowest state so far."""
    with connected(cluster) as connection:
        source = trained_state(connection, connection.client.snapshot(run_ref(run)))
        return source.problem.circuit, source.params
