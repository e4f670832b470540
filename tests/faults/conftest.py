import pytest

from tests.support.programs import require_programs


@pytest.fixture(scope="session", autouse=True)
def system_programs():
    require_programs("etcd", "ip", "minio", "nft")
