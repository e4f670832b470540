from tests.api.conftest import cluster  # noqa: F401
from tests.cluster.conftest import arm, standing, timeouts  # noqa: F401
