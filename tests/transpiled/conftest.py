import pytest

import qshard


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection
