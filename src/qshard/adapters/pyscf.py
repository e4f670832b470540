"""A solver for the active space of PySCF's CASCI and CASSCF, and so for their nuclear gradients."""

import dataclasses
import math
from functools import partial
from typing import Any, Literal, Self, Unpack, cast

import numpy as np
from msgspec.structs import replace
from pyscf import ao2mo, fci, gto
from scipy.sparse.csgraph import connected_components

from qshard.adapters.pyscf_exact import exact_states, has_complex_integrals
from qshard.adapters.pyscf_target import Wishes, memory_limit, with_target_of
from qshard.adapters.pyscf_vectors import CiVector, StateWithoutMatrix, for_arrays_only, state_of
from qshard.api.analysis import analyze
from qshard.api.choices import Fields, completed
from qshard.api.ci_matrix import ci_matrix
from qshard.api.connection import Connection, Resources, log, options_of
from qshard.api.lowest_state import StateSearch, TrainedState
from qshard.api.lowest_states import followed_states, lowest_states
from qshard.api.measured_states import measured_state
from qshard.api.molecules import AnsatzSettings
from qshard.api.several_states import MOST_STATES
from qshard.api.transition import transition
from qshard.api.verdict import momentum_operators
from qshard.api.wanted import resolve
from qshard.arrays import Numbers
from qshard.chemistry import Ansatz, AnsatzName, Molecule
from qshard.chemistry.ansatz.builder import MolecularBuilder
from qshard.chemistry.ansatz.jastrow import rotate_real_orbitals
from qshard.chemistry.orbital_matching import transform_indices
from qshard.chemistry.pyscf_densities import DensitySolver, MeasuredState, ordered
from qshard.chemistry.pyscf_integrals import without_noise
from qshard.chemistry.states.pyscf_labels import electrons_of, fixed_multiplicity
from qshard.cluster.protocol.options import Options, check_schedule
from qshard.errors import InputError
from qshard.model.numbers import number_array

__all__ = ["CiVector", "FciSolver", "TrainedState"]

_ROUNDING = 1e-13
_ROUGH_RESIDUAL = 1e-5
_BYTES_FOR_AN_AMPLITUDE = 32
"""The matrix, and the copies that are made of it while it is read and its Sz is lowered."""


class FciSolver(DensitySolver):
    """`mc.fcisolver = FciSolver()` makes a CASCI or CASSCF find its state with qshard.

    With `nroots`, `state_average_` or `state_specific_`, one circuit finds several states.

    They are the lowest that `wfnsym` and `mc.fix_spin_()` allow. `ansatz` is as for `solve`, and by
    default ADAPT-VQE until the state has converged. Each solution starts from the last, and each
    of its runs may take `steps` steps. `spin_penalty` holds the lowest total spin, with at least
    that weight. Small active spaces are simulated in this process, unless a `cluster`, ranks or a
    storage is given. All others use one cluster, which ends with `close`, `with` or the process.
    With "exact" as the ansatz, each solution is a new search of `qshard.exact`, on ranks.
    As for PySCF's solvers, the first argument may be the `Mole` instead.
    """

    _keys = frozenset({"ansatz", "steps", "spin_penalty"})

    def __init__(
        self,
        ansatz: AnsatzName | Literal["exact"] | AnsatzSettings | Fields | None = None,
        *,
        steps: int = 2000,
        spin_penalty: float = 0.0,
        mol: Any = None,
        **resources: Unpack[Resources],
    ) -> None:
        if isinstance(ansatz, gto.MoleBase):
            ansatz, mol = None, ansatz
        super().__init__(mol)
        self._usual_memory = self.max_memory
        self._call_memory: float | None = None
        self._is_exact, self._last_exact = ansatz == "exact", cast(Molecule | None, None)
        ansatz = None if self._is_exact else ansatz
        self.ansatz = completed(AnsatzSettings, ansatz, {"name": "adapt"})
        self.steps, self.spin_penalty = steps, spin_penalty
        self._last: TrainedState | None = None
        self._asked: tuple[object, str] | None = None
        """The last `kernel`'s electrons and spin, and its `wfnsym`."""
        cluster, options = resources.get("cluster"), replace(options_of(resources), threads=None)
        self._stays_here = cluster is None and options in (Options(), Options(ranks=1))
        self._owns_connection = not isinstance(cluster, Connection)
        self._connection = cluster if isinstance(cluster, Connection) else Connection(cluster)
        self._resources: Resources = {**resources, "cluster": self._connection}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the solver's processes. The density matrices of its states stay available."""
        if self._owns_connection:
            self._connection.close()

    def dump_flags(self, verbose: object = None) -> Self:
        """PySCF calls this to log the settings. It prints nothing."""
        return self

    def kernel(
        self,
        h1e: Any,
        eri: Any,
        norb: int,
        nelec: Any,
        ci0: Any = None,
        tol: Any = None,
        lindep: Any = None,
        max_cycle: Any = None,
        max_space: Any = None,
        nroots: int | None = None,
        davidson_only: Any = None,
        pspace_size: Any = None,
        orbsym: Any = None,
        wfnsym: Any = None,
        ecore: float = 0,
        **keywords: Any,
    ) -> tuple[Any, Any]:
        """Return the energy with `ecore`, and the state, starting from `ci0` or the last one.

        The arguments are those of PySCF's solver. Those that tune its eigensolver have no effect.
        With several roots it returns an array of energies, and a list of states.
        """
        wishes = Wishes.of(self, {**keywords, "nroots": nroots, "orbsym": orbsym, "wfnsym": wfnsym})
        self._call_memory = memory_limit(keywords, self.max_memory != self._usual_memory)
        ci0 = ci0[0] if isinstance(ci0, list | tuple) else ci0
        given = state_of(ci0)
        molecule = self._molecule(h1e, eri, norb, nelec, ecore, wishes)
        self._asked = self._sector_of(molecule), str(wishes.wfnsym)
        start = (
            given.molecule if given else self._last_exact if isinstance(ci0, MeasuredState) else ci0
        )
        molecule = with_target_of(self, wishes, molecule, start)
        self.norb, self.nelec = norb, molecule.electrons
        if self._is_exact:
            self.eci, self.ci = self._exact_answer(molecule, wishes.nroots, nelec, False)
            return self.eci, self.ci
        earlier = given or self._last  # After a large step, PySCF passes no state.
        question = resolve(molecule, wishes.nroots, any_spin=True)
        observables = momentum_operators(question, self.ansatz.spin_order)
        search = dataclasses.replace(self._search(molecule), observables=observables)
        states = lowest_states(search, question, earlier)
        self._last = states[0]
        self.converged = self._last.doubt is None
        if self._last.doubt:
            log.warning("warning: the active space has not converged: %s.", self._last.doubt)
        self.eci, self.ci = self._answer(states, nelec)
        return self.eci, self.ci

    def approx_kernel(
        self,
        h1e: Any,
        eri: Any,
        norb: int,
        nelec: Any,
        ci0: Any = None,
        ecore: float = 0,
        **keywords: Any,
    ) -> tuple[Any, Any]:
        """Serve CASSCF's inner iterations: a few steps on the last circuit, or a rough search."""
        earlier = state_of(ci0[0] if isinstance(ci0, list | tuple) else ci0) or self._last
        wishes = Wishes.of(self, keywords)
        molecule = self._molecule(h1e, eri, norb, nelec, ecore, wishes)
        sector, wfnsym = self._asked or (None, None)
        is_same = sector == self._sector_of(molecule) and str(wishes.wfnsym) in (wfnsym, "None")
        if is_same and self._last_exact:
            return self._exact_answer(_like(self._last_exact, molecule), wishes.nroots, nelec, True)
        old = earlier and (earlier.molecule.orbitals, earlier.molecule.electrons, earlier.count)
        latest = self._last and self._last.molecule.electrons  # Its Sz may have been raised.
        is_alike = is_same and old == (norb, latest, wishes.nroots)
        if not (earlier and is_alike and len(earlier.params)):
            # PySCF's classes for several states override `kernel`, and expect this one's answer.
            return FciSolver.kernel(self, h1e, eri, norb, nelec, ci0, ecore=ecore, **keywords)
        self._call_memory = memory_limit(keywords, self.max_memory != self._usual_memory)
        molecule = _like(earlier.molecule, molecule)
        if earlier.starts:
            states = followed_states(self._search(molecule), molecule, earlier)
        else:
            states = [self._search(molecule).followed(molecule, earlier)]
        self._last = states[0]
        return self._answer(states, nelec)

    def trans_rdm12(
        self,
        cibra: Any,
        ciket: Any,
        norb: Any = None,
        nelec: Any = None,
        link_index: Any = None,
        reorder: bool = True,
    ) -> Any:
        """Return the transition density matrices, summed over spin, in PySCF's order.

        Ranks compute them if the states are too large to be arrays.
        """
        bra, ket = state_of(cibra), state_of(ciket)
        if not (bra and ket) or (bra is not cibra and ket is not ciket):
            return super().trans_rdm12(cibra, ciket, norb, nelec, link_index, reorder)
        if bra.molecule.electrons != ket.molecule.electrons:
            raise InputError("the two circuits differ in Sz. Solve for both states with nroots")
        pair = (bra.circuit, bra.params), (ket.circuit, ket.params)
        order = self.ansatz.spin_order
        found = transition(*pair, density_matrices=True, spin_order=order, **self._resources)
        assert found.one_rdm is not None and found.two_rdm is not None
        return ordered(found.one_rdm, found.two_rdm, reorder)

    def trans_rdm1(
        self, cibra: Any, ciket: Any, norb: Any = None, nelec: Any = None, link_index: Any = None
    ) -> Any:
        """Return the one-particle transition density matrix, summed over spin."""
        if not (isinstance(cibra, TrainedState) or isinstance(ciket, TrainedState)):
            return super().trans_rdm1(cibra, ciket, norb, nelec, link_index)
        return FciSolver.trans_rdm12(self, cibra, ciket, norb, nelec)[0]

    def states_transform_ci_for_orbital_rotation(
        self, fcivec: Any, norb: int, nelec: Any, u: Any
    ) -> Any:
        """The same state over rotated orbitals, such as natural ones. PySCF calls this."""
        if isinstance(fcivec, list | tuple):
            return [self.transform_ci_for_orbital_rotation(ci, norb, nelec, u) for ci in fcivec]
        u = number_array(u, "the orbitals' transformation")
        if u.shape not in ((norb, norb), (2, norb, norb)):
            raise InputError(
                f"the transformation has the shape {u.shape}, and must be a {norb} by {norb} "
                "matrix, or one for each spin. pyscf.fci.addons.transform_ci takes other shapes"
            )
        if isinstance(fcivec, MeasuredState) and _is_rotation(u, norb):
            return fcivec.rotated(u.real)
        if (state := state_of(fcivec)) is None or not _is_rotation(u, norb):
            return super().transform_ci_for_orbital_rotation(fcivec, norb, nelec, u)
        old = state.molecule
        one, two = (transform_indices(each[0], u) for each in (old.one_body, old.two_body))
        molecule = _like(old, without_noise(old.constant, one[None], two[None], old.electrons))
        builder = MolecularBuilder(old, self.ansatz.spin_order)
        builder.gates.clear()
        count, blocks = connected_components(abs(u) > _ROUNDING, directed=False)
        for block in range(count):  # Rotations within irreps keep the point group.
            among = np.flatnonzero(blocks == block)
            rotate_real_orbitals(builder, f"rotation{block}", u.T[np.ix_(among, among)], among)
        turn = builder.finish()
        turned = Ansatz(state.circuit.compose(turn.circuit.bind(turn.params)), state.params)
        search = dataclasses.replace(self._search(molecule), starts=state.starts)
        return self._vector(search.analysed(molecule, turned, state.penalty), nelec)

    transform_ci_for_orbital_rotation = for_arrays_only(states_transform_ci_for_orbital_rotation)
    _has_state_without_matrix = False

    def ci_matrix(self, ci: Any, nelec: Any = None) -> Numbers:
        """The state as PySCF's own solvers hold it, even if it is too large for `max_memory`."""
        if not isinstance(ci, TrainedState):
            return np.array(ci)
        subject = ci.circuit, ci.molecule, ci.params
        matrix: Numbers
        if ci.matrix is None:
            matrix = ci_matrix(*subject, spin_order=self.ansatz.spin_order, **self._resources)
        else:
            matrix = ci.matrix.copy()
        return self._at_sz(ci.molecule, self.nelec if nelec is None else nelec, matrix)

    def _search(self, molecule: Molecule) -> StateSearch:
        check_schedule(self.steps, None)
        choices = self.ansatz, self.steps, self.spin_penalty
        return StateSearch(
            *choices, self._connection, self._resources, self._stays_here, molecule.energy_unit
        )

    def _molecule(
        self, h1e: Any, eri: Any, norb: int, nelec: Any, ecore: float, wishes: Wishes
    ) -> Molecule:
        if not 1 <= wishes.nroots <= MOST_STATES or np.ndim(h1e) != 2:
            raise InputError(
                f"qshard's solver finds from 1 to {MOST_STATES} states, in restricted orbitals"
            )
        one, two = number_array(h1e, "h1e"), number_array(eri, "eri")
        if two.size != norb**4:  # PySCF unpacks only doubles.
            if np.iscomplexobj(two):
                raise InputError(f"complex integrals eri cannot be packed. Give all {norb}^4")
            two = ao2mo.restore(1, np.ascontiguousarray(two), norb)
        two = two.reshape((norb,) * 4)
        return without_noise(float(ecore), one[None], two[None], electrons_of(self, nelec))

    def _sector_of(self, molecule: Molecule) -> tuple[object, ...]:
        spin = fixed_multiplicity(self, molecule), bool(self.spin_penalty)
        return molecule.orbitals, molecule.electrons, *spin

    def _answer(self, states: list[TrainedState], nelec: Any) -> tuple[Any, Any]:
        energies = np.array([state.energy for state in states])
        vectors = [self._vector(state, nelec) for state in states]
        return (energies, vectors) if len(states) > 1 else (energies[0], vectors[0])

    def _measured(self, ci: object, *, with_spins: bool) -> MeasuredState | None:
        state = state_of(ci)
        if state is None or (with_spins and state is not ci):
            return super()._measured(ci, with_spins=with_spins)
        subject, order = (state.circuit, None, state.params), self.ansatz.spin_order
        again = partial(analyze, *subject, spin_order=order, **self._resources)
        is_complex = has_complex_integrals(state.molecule)
        return measured_state(state.analysis, again if with_spins else None, is_complex=is_complex)

    def _exact_answer(
        self, molecule: Molecule, count: int, nelec: Any, is_rough: bool
    ) -> tuple[Any, Any]:
        question = resolve(molecule, count, is_search=True, any_spin=True)
        searched = cast(Molecule, question.system)
        tolerance = _ROUGH_RESIDUAL * molecule.energy_unit if is_rough else None
        cause = self._lack_of_room(molecule, nelec)
        if has_complex_integrals(molecule):
            self._has_state_without_matrix, cause = (
                True,
                "it must be real, and so must the integrals",
            )
        as_matrix = cause or partial(self._at_sz, searched, nelec)
        energies, vectors = exact_states(question, tolerance, self._resources, as_matrix)
        self._last_exact, self.converged = molecule, True
        return (np.array(energies), vectors) if count > 1 else (np.float64(energies[0]), vectors[0])

    def _at_sz(self, molecule: Molecule, nelec: Any, matrix: Numbers) -> Numbers:
        """Lower a matrix from the molecule's Sz, which is its spin, to the one that PySCF wants."""
        alpha, beta = molecule.electrons
        while alpha > electrons_of(self, nelec)[0]:
            matrix = _lowered(matrix, molecule.orbitals, alpha, beta)
            alpha, beta = alpha - 1, beta + 1
        return matrix

    def _lack_of_room(self, molecule: Molecule, nelec: Any) -> str:
        """Say why `max_memory` forbids a CI matrix, if it does."""
        size = math.prod(math.comb(molecule.orbitals, n) for n in electrons_of(self, nelec))
        needed_mb = size * _BYTES_FOR_AN_AMPLITUDE / 1e6
        allowed_mb = self.max_memory if self._call_memory is None else self._call_memory
        if needed_mb <= allowed_mb:
            return ""
        self._has_state_without_matrix = True
        return (
            f"its {size:,} determinants take {math.ceil(needed_mb):,} MB, and max_memory "
            f"leaves {int(allowed_mb):,} MB. Raise max_memory, and run the CAS object again"
        )

    def _vector(self, state: TrainedState, nelec: Any) -> CiVector | TrainedState:
        """Give the state as the real array that PySCF's routines need, if `max_memory` allows."""
        if cause := self._lack_of_room(state.molecule, nelec):
            return StateWithoutMatrix(**vars(state), cause=cause)
        if np.iscomplexobj(matrix := self.ci_matrix(state, nelec)):
            cause = "it must be real, and this state is complex. Use the ansatz adapt or uccsd"
            self._has_state_without_matrix = True
            return StateWithoutMatrix(**vars(state), cause=cause)
        vector = cast(CiVector, matrix.view(CiVector))
        vector.state, vector.flags.writeable = state, False
        return vector


def _is_rotation(u: Numbers, orbitals: int) -> bool:
    """Tell whether gates can apply it. The overlaps of two geometries' orbitals are none."""
    is_square = u.shape == (orbitals, orbitals) and np.isrealobj(u)
    return is_square and bool(abs(u.T @ u - np.eye(orbitals)).max() < 100 * _ROUNDING)


def _lowered(matrix: Numbers, norb: int, alpha: int, beta: int) -> Numbers:
    """Lower Sz by 1. Each total spin keeps its weight, so the energy stays as it is."""
    if np.iscomplexobj(matrix):
        real, imaginary = (_lowered(x, norb, alpha, beta) for x in (matrix.real, matrix.imag))
        return real + 1j * imaginary
    sz = (alpha - beta) / 2
    spins = abs(sz) + np.arange(min(alpha, beta, norb - alpha, norb - beta) + 1)
    squares = spins * (spins + 1)
    factors = (squares - sz * (sz - 1)) ** -0.5  # They undo the lengths that S- gives each spin.
    term, scaled = np.ascontiguousarray(matrix), factors[0] * matrix
    for k in range(1, len(spins)):  # Newton's polynomial in S^2 through them.
        factors = np.diff(factors) / (squares[k:] - squares[:-k])
        term = fci.spin_op.contract_ss(term, norb, (alpha, beta)) - squares[k - 1] * term
        scaled = scaled + factors[0] * term
    emptied = (fci.addons.des_a(scaled, norb, (alpha, beta), p) for p in range(norb))
    flipped = (fci.addons.cre_b(x, norb, (alpha - 1, beta), p) for p, x in enumerate(emptied))
    return np.asarray(sum(flipped))


def _like(old: Molecule, new: Molecule) -> Molecule:
    """The integrals of `new`, with everything else of `old`."""
    return replace(old, constant=new.constant, one_body=new.one_body, two_body=new.two_body)
