"""What a start of many determinants costs at 38 qubits: python -m benchmarks.starts 1 3 100 3000

Memory and step time are forecasts for 16 ranks. The time to read and plan is measured.
"""

import argparse
import time

import numpy as np

import qshard

ORBITALS, FILLED, LAYERS, RANKS = 19, 9, 16, 16


def determinants(count: int) -> dict[tuple[int, int], float]:
    """Each is a double excitation of an earlier one, as in a selected CI."""
    rng, reference = np.random.default_rng(0), (1 << FILLED) - 1
    found, known = [(reference, reference)], {(reference, reference)}
    while len(found) < count:
        strings = list(found[int(len(found) * rng.random() ** 4)])
        for spin in rng.integers(2, size=2):
            bits = strings[spin] >> np.arange(ORBITALS) & 1
            strings[spin] ^= sum(1 << int(rng.choice(np.flatnonzero(bits == k))) for k in (0, 1))
        if (new := (strings[0], strings[1])) not in known:
            found.append(new)
            known.add(new)
    values = rng.choice([-1, 1], count) / np.sqrt(np.arange(1, count + 1))
    return dict(zip(found, (values / np.linalg.norm(values)).tolist(), strict=True))


def brick_wall() -> qshard.Circuit:
    builder = qshard.CircuitBuilder(2 * ORBITALS)
    for _ in range(LAYERS):
        for q in *range(0, 2 * ORBITALS - 2, 4), *range(2, 2 * ORBITALS - 2, 4):
            builder.fermionic_double(builder.parameter(), q + 2, q + 3, q, q + 1)
            builder.fermionic_single(builder.parameter(), q + 2, q)
            builder.fermionic_single(builder.parameter(), q + 3, q + 1)
    return builder.build()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", nargs="+", type=int)
    circuit, chain = brick_wall(), qshard.hubbard(ORBITALS, electrons=(FILLED, FILLED))
    for count in parser.parse_args().counts:
        start, began = determinants(count), time.perf_counter()
        found = qshard.plan(circuit, chain, ranks=RANKS, determinants=start)
        print(
            f"| {count:,} | {found.memory_per_rank_bytes / 2**30:.1f} GiB | "
            f"{found.step_seconds:.1f} s | {time.perf_counter() - began:.0f} s |",
            flush=True,
        )


if __name__ == "__main__":
    main()
