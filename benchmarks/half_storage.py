"""Times gradients with and without half storage: python -m benchmarks.half_storage ORBITALS

The molecule is a chain of hydrogen atoms at uneven distances, so it has no symmetry.
"""

import argparse

import numpy as np

import qshard
from benchmarks.tapering import quickest_in_turn


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("orbitals", type=int)
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--threads", type=int, default=8)
    given, rng = parser.parse_args(), np.random.default_rng(0)
    atoms = "; ".join(f"H 0 0 {place}" for place in rng.uniform(0.8, 1.2, given.orbitals).cumsum())
    molecule = qshard.load_molecule(atoms, charge=given.orbitals % 2)
    print("ansatz, half s, sector s, ratio, ratio of bytes sent, largest difference")
    for name, layers in ("uccsd", None), ("kupccgsd", 1):
        circuit = qshard.build_ansatz(name, molecule, layers=layers).circuit
        inputs = circuit, molecule, rng.uniform(-1, 1, len(circuit.parameters))
        compared = quickest_in_turn(("half", "sector"), inputs, given.ranks, given.threads, 2)
        print(f"{name}, {compared}", flush=True)


if __name__ == "__main__":
    main()
