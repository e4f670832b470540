"""A rank finds a defect of its own in the work that no proof repeats."""

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.optimizers import schedules, self_test, update
from qshard.orbitals import newton
from qshard.orbitals import self_test as of_orbitals
from qshard.placement.placement import place
from qshard.rank import growing, last_singles, sector_density
from qshard.rank.program import Program
from qshard.rank.worker import Worker
from qshard.sweeps.sector.density import _BoundPass
from tests.rank.test_resting_values import OPTIMIZERS, job
from tests.rank.test_screening import molecular
from tests.rank.test_take_over import growth
from tests.support.instruction_sets import output_with_avx2
from tests.support.meshes import run_on_mesh

KNOWN = {
    sector_density._test_answer: sector_density._TEST_ANSWER,
    last_singles._test_answer: last_singles._TEST_ANSWER,
    growing._test_answer: growing._TEST_ANSWER,
    of_orbitals._answer: of_orbitals._ANSWER,
}


def suspects_by_rank(kind, spoil, folder):
    """Send a job's first request to a rank with a defect, and return whom it blames."""
    if kind == "pool":
        problem = molecular("fermionic")
        plan = make_plan(problem, 1, storage="sector")
        (request,) = growth(problem, np.ones(plan.parameter_count) / 9)
    else:
        plan, (request, *_) = job(kind)
    program = Program(plan, place(plan, 1))

    def work(mesh):
        for answer in self_test._answer, *KNOWN:
            answer.cache_clear()  # The rank was forked from this process.
        spoil(pytest.MonkeyPatch())
        try:
            Worker(program, mesh, 1, folder).handle(request)
        except CorruptionError as error:
            return error.suspects, "CPU is faulty" in str(error)
        return None

    return run_on_mesh(work, [1])


def with_long_moves(patch):
    def spoiled(sound):
        def move(*arguments):
            found = sound(*arguments)
            return found._replace(state=replace(found.state, point=found.state.point + 1e-10))

        return move

    patch.setattr(update, "move_reduced", spoiled(update.move_reduced))
    patch.setattr(update, "_MOVE", {name: spoiled(move) for name, move in update._MOVE.items()})


def with_a_wrong_schedule(patch):
    patch.setattr(schedules, "_LN_2", 0.69314)


def with_swapped_elements(patch):
    def add(bound, totals, bra, found, sound=_BoundPass._add):
        sound(bound, totals, bra, found[:, :, ::-1].copy())

    patch.setattr(_BoundPass, "_add", add)


@pytest.mark.parametrize(
    ("kind", "spoil"),
    [
        *((kind, with_long_moves) for kind in OPTIMIZERS),
        ("sgd", with_a_wrong_schedule),
        *((kind, with_swapped_elements) for kind in ("pool", "orbitals", "half")),
    ],
)
def test_a_rank_blames_itself_for_a_wrong_optimizer_or_density_matrix(kind, spoil, tmp_path):
    assert suspects_by_rank(kind, lambda _: None, tmp_path) == [None]
    assert suspects_by_rank(kind, spoil, tmp_path) == [((0,), True)]


def test_a_rank_blames_itself_for_a_wrong_choice_from_the_pool(tmp_path):
    def with_the_slopes_reversed(patch):
        def select(model, slopes, *rest, sound=growing.select):
            return sound(model, slopes[::-1].copy(), *rest)

        patch.setattr(growing, "select", select)

    assert suspects_by_rank("pool", with_the_slopes_reversed, tmp_path) == [((0,), True)]


def test_a_rank_blames_itself_for_wrong_derivatives_of_the_orbitals(tmp_path):
    def with_steeper_slopes(patch):
        def gradients(*arguments, sound=last_singles.orbital_gradients):
            (tmp_path / "reached").touch()
            return 1.001 * sound(*arguments)

        patch.setattr(last_singles, "orbital_gradients", gradients)

    suspects = suspects_by_rank("half", with_steeper_slopes, tmp_path)
    (tmp_path / "reached").unlink()
    assert suspects == [((0,), True)]


def test_a_rank_blames_itself_for_wrong_moves_of_the_orbitals(tmp_path):
    def with_shorter_moves(patch):
        def rotated(team, rotation, generator, sound=newton.rotated):
            return sound(team, rotation, 0.999 * generator)

        patch.setattr(newton, "rotated", rotated)

    assert suspects_by_rank("orbitals", with_shorter_moves, tmp_path) == [((0,), True)]


def test_the_known_density_matrices_are_those_of_pyscf():
    fci = pytest.importorskip("pyscf.fci.direct_spin1")
    psi, lam = ((np.arange(36) ** k % 37 / 37 / 6 - 1 / 13).reshape(6, 6) for k in (2, 5))
    one, (up, mixed, _, down) = fci.trans_rdm12s(lam, psi, 4, (2, 2))
    elements = np.append(one, [up, mixed, down])
    weights = 1 + np.arange(len(elements)) * (1 + 5**0.5) / 2 % 1
    assert abs(elements @ weights - sector_density._TEST_ANSWER) < 1e-12


def test_the_answers_have_the_same_bits_with_other_instructions():
    known = [*KNOWN.values(), *self_test._ANSWERS.values()]
    assert output_with_avx2(__name__) == [*map(repr, known)]


if __name__ == "__main__":
    print(*(answer() for answer in KNOWN), *(self_test._answer(*key) for key in self_test._ANSWERS))
