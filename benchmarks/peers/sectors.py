"""PySCF applies a molecule's Hamiltonian, one electron count at a time.

No simulator offers this itself, but it is a hundred times faster than their Pauli sums.
"""

from collections.abc import Callable
from itertools import product
from pathlib import Path

import numpy as np
from pyscf.fci import cistring, direct_spin1
from pyscf.tools import fcidump

from benchmarks.recipe import Recipe


class Sector:
    """The determinants with given numbers of spin-up and spin-down electrons, as a matrix."""

    def __init__(self, integrals: dict, electrons: tuple[int, int], blocked: bool) -> None:
        size = integrals["NORB"]
        up, down = (cistring.make_strings(range(size), count) for count in electrons)
        self._signs: np.ndarray | float = 1.0
        self.rows, self.columns = up, down << size
        """The bits that each row and each column adds to a basis state's index."""
        if not blocked:
            spread = [(p, 1 << 2 * p) for p in range(size)]
            self.rows = sum((up >> p & 1) * bit for p, bit in spread)
            self.columns = sum((down >> p & 1) * 2 * bit for p, bit in spread)
            passed = sum(
                np.outer(up >> p & 1, np.bitwise_count(down % (1 << p))) for p in range(size)
            )
            self._signs = 1.0 - 2 * (passed % 2)
        links = [cistring.gen_linkstr_index_trilidx(range(size), count) for count in electrons]
        absorbed = direct_spin1.absorb_h1e(integrals["H1"], integrals["H2"], size, electrons, 0.5)
        self._contract = lambda block: direct_spin1.contract_2e(
            absorbed, block, size, electrons, links
        )
        self._constant = integrals["ECORE"]

    def apply(self, block: np.ndarray) -> np.ndarray:
        if np.iscomplexobj(block):
            return self.apply(block.real) + 1j * self.apply(block.imag)
        return (
            self._signs * np.asarray(self._contract(self._signs * block)) + self._constant * block
        )


def read_integrals(folder: Path) -> dict:
    return fcidump.read(str(folder / "FCIDUMP"), verbose=False)


def molecular_hamiltonian(folder: Path, recipe: Recipe) -> Callable[[np.ndarray], np.ndarray]:
    """psi -> H psi on whole statevectors, in the sectors that the circuit can reach."""
    integrals = read_integrals(folder)
    size, half = integrals["NORB"], integrals["NELEC"] // 2
    names = {op.name for op in recipe.ops}
    counts = [half] if "double_excitation" in names else range(size + 1)
    counts = [count for count in counts if not recipe.tapered or count % 2 == half % 2]
    sectors = [Sector(integrals, pair, recipe.blocked) for pair in product(counts, counts)]
    indices = [sector.rows[:, None] | sector.columns for sector in sectors]
    if recipe.tapered:
        indices = [_tapered(index, size) for index in indices]
    real, result = not names & {"rx", "rz"}, np.zeros(1 << recipe.qubits, complex)

    def apply(state: np.ndarray) -> np.ndarray:
        for sector, index in zip(sectors, indices, strict=True):
            result[index] = sector.apply(state[index].real if real else state[index])
        return result

    return apply


def _tapered(index: np.ndarray, size: int) -> np.ndarray:
    for shift in 1, 2, 4, 8, 16, 32:
        index = index ^ index << shift
    low = (1 << size - 1) - 1
    return index & low | (index >> size & low) << size - 1
