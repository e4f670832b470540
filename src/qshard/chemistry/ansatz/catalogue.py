"""Every ansatz by name, with one set of options."""

from typing import Literal, TypeAlias, get_args

from msgspec import structs

from qshard.chemistry.amplitudes import ccsd_amplitudes, mp2_amplitudes
from qshard.chemistry.ansatz.builder import Ansatz, MolecularBuilder
from qshard.chemistry.ansatz.coupled_cluster import kupccgsd, uccsd
from qshard.chemistry.ansatz.hamiltonian_variational import heisenberg_hva, hubbard_hva, neel_state
from qshard.chemistry.ansatz.jastrow import lucj
from qshard.chemistry.ansatz.layered import givens_fabric, hardware_efficient
from qshard.chemistry.lattices import SpinLattice
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.chemistry.occupation import reference_occupation, reference_qubits
from qshard.errors import InputError

AnsatzName: TypeAlias = Literal[
    "uccsd", "kupccgsd", "lucj", "givens", "hardware-efficient", "hva", "adapt"
]
"""The names that `build_ansatz` takes."""
AmplitudeSource: TypeAlias = Literal["mp2", "ccsd", "zero"]
"""Where an ansatz gets its starting parameters."""

ANSATZE: tuple[str, ...] = tuple(name for name in get_args(AnsatzName) if name != "hva")
"""The names of the ansatz circuits that suit any molecule."""
MAX_LAYERS = 1000


def build_ansatz(
    name: str,
    molecule: Molecule | SpinLattice,
    spin_order: SpinOrder = "interleaved",
    layers: int | None = None,
    amplitudes: str = "mp2",
    threshold: float = 0.0,
    seed: int = 0,
) -> Ansatz:
    """A named ansatz for a molecule or lattice: its circuit and starting parameters.

    The circuit prepares the reference determinant itself.

    `threshold` screens the excitations of "uccsd" and "kupccgsd". Those and "lucj" start from
    `amplitudes`; "zero" keeps the circuit that "mp2" gives, and starts at the reference.
    "hva" is for lattices. "adapt" is the reference alone, which training extends.
    """
    if name not in (names := get_args(AnsatzName)):
        raise InputError(f"there is no ansatz {name!r}; choose from {', '.join(names)}")
    if amplitudes not in get_args(AmplitudeSource):
        raise InputError(f"the amplitudes are 'mp2', 'ccsd' or 'zero', not {amplitudes!r}")
    if layers is not None and not 1 <= layers <= MAX_LAYERS:
        raise InputError(f"an ansatz has 1 to {MAX_LAYERS} layers, not {layers}")
    if not threshold >= 0 or seed < 0:
        raise InputError("neither the threshold nor the seed can be negative")
    if name == "adapt" and (layers or threshold):
        raise InputError("adapt chooses its own gates, and takes no layers or threshold")
    if isinstance(molecule, SpinLattice):
        if name not in ("hva", "adapt"):
            raise InputError(f"a spin lattice takes the ansatz hva or adapt, not {name}")
        return heisenberg_hva(molecule, layers, seed) if name == "hva" else neel_state(molecule)
    molecule = molecule.with_occupation(*reference_occupation(molecule))
    if name == "adapt":
        return MolecularBuilder(molecule, spin_order).finish()
    if name == "hardware-efficient":
        filled = reference_qubits(molecule, spin_order)
        layered = hardware_efficient(molecule.qubits, layers or 4, filled, seed)
        return layered.with_spin_order(spin_order)
    if molecule.spinors and name != "uccsd":
        raise InputError(
            f"{name} cannot mix the spins as this Hamiltonian does; use uccsd or adapt"
        )
    if name == "hva":
        return hubbard_hva(molecule, spin_order, layers, seed)
    if name == "givens":
        return givens_fabric(molecule, spin_order, layers, seed)
    guess = (ccsd_amplitudes if amplitudes == "ccsd" else mp2_amplitudes)(molecule)
    scale = float(amplitudes != "zero")
    if name == "uccsd":
        ansatz = uccsd(molecule, spin_order, guess, layers or 1, threshold)
        return Ansatz(ansatz.circuit, scale * ansatz.params + 0.0)
    guess = structs.replace(guess, singles=scale * guess.singles, doubles=scale * guess.doubles)
    if name == "kupccgsd":
        return kupccgsd(molecule, spin_order, guess, layers or 2, threshold, seed)
    return lucj(molecule, spin_order, guess, layers or 2)
