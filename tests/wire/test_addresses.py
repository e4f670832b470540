import subprocess
import sys

import pytest

from qshard.errors import InputError
from qshard.wire.addresses import listen_address
from tests.support.programs import require_programs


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


@pytest.mark.parametrize(
    "setup",
    [
        pytest.param("true", id="untouched"),
        pytest.param("ip link set lo up; ip link set lo down", id="taken down"),
        pytest.param(
            "ip link add name v0 type veth peer name v1; ip link set v0 up;"
            "ip addr add 192.0.2.1/24 dev v0",
            id="beside another",
        ),
    ],
)
def test_a_private_cluster_is_refused_at_once_if_loopback_is_down(setup):
    require_programs("ip")
    program = "from qshard.cluster.client import Client; Client()._backend.leader()"
    script = "sh", "-ec", f'{setup}; exec "$0" -c "$1"', sys.executable, program
    command = "unshare", "--map-root-user", "--net", *script
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert "RefusedError: refused: the loopback interface is down" in done.stderr
