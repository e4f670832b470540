import subprocess
import sys

import pytest

from qshard.errors import InputError
from qshard.wire.addresses import listen_address


@pytest.mark.parametrize(
    ("hosts", "address"),
    [
        (["127.0.0.1", "localhost"], "127.0.0.1"),
        (["::1", "::1"], "::1"),
        (["192.0.2.1", "192.0.2.2"], "0.0.0.0"),
        (["2001:db8::1"], "::"),
        (["192.0.2.1", "2001:db8::1"], "::"),
    ],
)
def test_ports_bind_where_every_host_is_reached(hosts, address):
    assert listen_address(hosts) == address


def test_an_address_of_the_wrong_family_is_refused():
    assert listen_address(["2001:db8::1"], "2001:db8::1") == "2001:db8::1"
    with pytest.raises(InputError, match="IPv6"):
        listen_address(["2001:db8::1"], "0.0.0.0")


def test_a_private_cluster_is_refused_at_once_if_loopback_is_down():
    program = "from qshard.cluster.client import Client; Client().cluster_status()"
    command = "unshare", "--map-root-user", "--net", sys.executable, "-c", program
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert "RefusedError: refused: the loopback interface is down" in done.stderr
