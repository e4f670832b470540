import pytest

from tests.support.commands import SmallProblem


@pytest.fixture(scope="session")
def problem(tmp_path_factory):
    return SmallProblem(tmp_path_factory.mktemp("problem"))
