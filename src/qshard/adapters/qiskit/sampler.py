"""Samples of a circuit's final measurements."""

from collections.abc import Iterable
from typing import Any, Unpack

import numpy as np
from qiskit.primitives import (
    BaseSamplerV2,
    BitArray,
    DataBin,
    PrimitiveJob,
    PrimitiveResult,
    SamplerPubResult,
)
from qiskit.primitives.containers.sampler_pub import SamplerPub

from qshard.adapters.backend import Backend
from qshard.adapters.qiskit.circuits import Conversion
from qshard.api.connection import Resources


class Sampler(BaseSamplerV2):  # type: ignore[misc]
    """Takes the resource keywords of `qshard.evaluate`. Samples follow from the `seed` alone."""

    def __init__(
        self, *, default_shots: int = 1024, seed: Any = None, **resources: Unpack[Resources]
    ) -> None:
        self.default_shots = default_shots
        self._backend = Backend(resources)
        self._rng = np.random.default_rng(seed)

    def run(self, pubs: Iterable[Any], *, shots: int | None = None) -> Any:
        shots = self.default_shots if shots is None else shots
        coerced = [SamplerPub.coerce(pub, shots) for pub in pubs]
        job = PrimitiveJob(self._run, coerced, self._rng.spawn(1)[0])
        job._submit()
        return job

    def _run(self, pubs: list[Any], rng: np.random.Generator) -> Any:
        return PrimitiveResult([self._run_pub(pub, rng) for pub in pubs], metadata={"version": 2})

    def _run_pub(self, pub: Any, rng: np.random.Generator) -> Any:
        converted = Conversion(pub.circuit)
        circuit, points = converted.circuit, pub.parameter_values.as_array(pub.circuit.parameters)
        bits = np.zeros((*pub.shape, pub.shots, circuit.qubits + 1), bool)
        for index in np.ndindex(pub.shape):
            seed = int(rng.integers(1 << 63))
            bits[index][:, :-1] = self._backend.samples(circuit, points[index], pub.shots, seed)
        registers = {
            # A classical bit that is never written reads the last column, which stays 0.
            register.name: BitArray.from_bool_array(
                bits[..., [converted.measured.get(bit, -1) for bit in register]], order="little"
            )
            for register in pub.circuit.cregs
        }
        metadata = {"shots": pub.shots, "circuit_metadata": pub.circuit.metadata}
        return SamplerPubResult(DataBin(**registers, shape=pub.shape), metadata=metadata)
