"""`FciSolver` notices damage in a small space, which it solves without ranks."""

import pytest

from qshard.adapters.pyscf import FciSolver
from qshard.api.in_process.sector import SmallSector, SparseOperator
from qshard.errors import CorruptionError
from qshard.kernels.determinants import pairs

pyscf = pytest.importorskip("pyscf")


def with_a_longer_state(patch, sound=SmallSector.state):
    patch.setattr(SmallSector, "state", lambda *given: (1 + 1e-8) * sound(*given))


def with_a_changed_element(patch, sound=SparseOperator.times):
    def times(matrix, psi):
        return sound(matrix._replace(elements=matrix.elements + 1e-8), psi)

    patch.setattr(SparseOperator, "times", times)


def with_a_wrong_adjoint(column):
    def spoil(patch, sound=pairs.rotate_back):
        def rotate_back(*given):
            given[-1][:, column] += 1e-8
            return sound(*given)

        patch.setattr(pairs, "rotate_back", rotate_back)

    return spoil


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (with_a_longer_state, "its norm"),
        (with_a_changed_element, "the sum of H psi"),
        (with_a_wrong_adjoint(0), "from its start"),
        (with_a_wrong_adjoint(1), "length of H psi"),
    ],
)
def test_damage_to_a_small_active_space_is_noticed(spoil, message, monkeypatch):
    spoil(monkeypatch)
    casci = pyscf.M(atom="H 0 0 0; H 0 0 0.7", verbose=0).RHF().run().CASCI(2, 2)
    with FciSolver() as casci.fcisolver, pytest.raises(CorruptionError, match=message):
        casci.run()
