"""Qiskit's sampler primitive: samples of a circuit's final measurements."""

from collections.abc import Callable, Iterable
from typing import Any, Unpack

import numpy as np
from numpy.typing import NDArray
from qiskit.primitives import (
    BaseSamplerV2,
    BitArray,
    DataBin,
    PrimitiveResult,
    SamplerPubResult,
)
from qiskit.primitives.containers.sampler_pub import SamplerPub

from qshard.adapters.qiskit.jobs import started_job
from qshard.adapters.qiskit.simulation import ConvertedPub, PrimitiveBackend
from qshard.api.connection import Resources
from qshard.arrays import Ints
from qshard.numerics.bit_tables import extract_bits


class Sampler(BaseSamplerV2):  # type: ignore[misc]
    """A `SamplerV2` that takes the resource keywords of `qshard.evaluate`.

    As in `StatevectorSampler`, a whole number as the `seed` gives a circuit the same samples each
    time, and a NumPy `Generator` gives new ones. `product_formulas` is as for `Estimator`.
    """

    def __init__(
        self,
        *,
        default_shots: int = 1024,
        seed: Any = None,
        product_formulas: bool = False,
        **resources: Unpack[Resources],
    ) -> None:
        self.default_shots, self.seed = default_shots, seed
        self._backend = PrimitiveBackend(resources, product_formulas)

    def run(self, pubs: Iterable[Any], *, shots: int | None = None) -> Any:
        """Sample each pub's final measurements, as `BaseSamplerV2.run` does."""
        shots = self.default_shots if shots is None else shots
        coerced = [SamplerPub.coerce(pub, shots) for pub in pubs]
        own = [(ConvertedPub(pub, self._backend), pub.shots) for pub in coerced]
        # A generator is advanced now, so that jobs that run side by side do not race for it.
        seed = self.seed.spawn(1)[0] if isinstance(self.seed, np.random.Generator) else self.seed
        return started_job(self._run, own, seed)

    def _run(self, pubs: list[tuple[ConvertedPub, int]], seed: Any) -> Any:
        return PrimitiveResult([self._run_pub(*pub, seed) for pub in pubs], metadata={"version": 2})

    def _run_pub(self, pub: ConvertedPub, shots: int, seed: Any) -> Any:
        arrays = {
            register: np.zeros((pub.size, shots, (len(register) + 7) // 8), np.uint8)
            for register in pub.registers
        }
        for compact, points in pub.parts:
            seeds = (int(np.random.default_rng(seed).integers(1 << 63)) for _ in points)
            draws = list(zip(points.values(), seeds, strict=True))
            samples = self._backend.samples(compact.circuit, draws, shots)
            for number, states in zip(points, samples, strict=True):
                for register, array in arrays.items():
                    qubits = [compact.measured.get(bit, -1) for bit in register]
                    _pack(states, qubits, array[number])
        registers = {
            register.name: _VectorisedBitArray(
                array.reshape(*pub.shape, *array.shape[1:]), len(register)
            )
            for register, array in arrays.items()
        }
        metadata = {"shots": shots, "circuit_metadata": pub.metadata}
        return SamplerPubResult(DataBin(**registers, shape=pub.shape), metadata=metadata)


class _VectorisedBitArray(BitArray):  # type: ignore[misc]
    """A `BitArray` that counts with NumPy. Qiskit's loop takes longer than drawing the shots."""

    def _get_counts(self, *, loc: Any, converter: Callable[[bytes], Any]) -> Any:
        rows = self.array.reshape(-1, self.array.shape[-1]) if loc is None else self.array[loc]
        if rows.ndim != 2 or rows.shape[1] > 8:
            return super()._get_counts(loc=loc, converter=converter)
        padded = np.zeros((len(rows), 8), np.uint8)
        padded[:, 8 - rows.shape[1] :] = rows
        seen, counts = np.unique(padded.view(">u8").astype(np.uint64), return_counts=True)
        keys = (converter(value.to_bytes(8)) for value in seen.tolist())
        return dict(zip(keys, counts.tolist(), strict=True))


def _pack(states: Ints, qubits: list[int], rows: NDArray[np.uint8]) -> None:
    """Bit k of a row reads `qubits[k]`, or stays 0 if that is -1. The highest byte is first."""
    for byte in range(rows.shape[1]):
        rows[:, -1 - byte] = extract_bits(states, qubits[8 * byte : 8 * byte + 8])
