import pytest

import qshard


@pytest.fixture(scope="session")
def cluster():
    with qshard.Connection() as connection:
        yield connection
