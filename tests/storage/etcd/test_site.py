"""A site's own etcd, as later versions and plainer certificates make it. Small servers stand in."""

import json
import ssl
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from qshard.storage.etcd.access import site_client
from qshard.storage.etcd.client import RejectedError
from qshard.wire.certificates import authority_pem, holder_pem
from qshard.wire.cluster_file import SiteEtcd

VOTER = 200, {"header": {}}


@pytest.fixture
def client_of(tmp_path):
    """Each member is an endpoint, or a status and the answer that it always gives."""
    authority, holder = tmp_path / "authority.pem", tmp_path / "holder.pem"
    authority.write_bytes(authority_pem(b"site"))
    holder.write_bytes(holder_pem(b"site", ["127.0.0.1"]))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(holder)

    def start(status, answer):
        class Member(BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(answer).encode())

        server = servers.enter_context(HTTPServer(("127.0.0.1", 0), Member))
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        servers.callback(server.shutdown)
        return f"https://127.0.0.1:{server.server_port}"

    def client(*members):
        endpoints = tuple(each if isinstance(each, str) else start(*each) for each in members)
        return site_client(SiteEtcd(endpoints, str(authority), str(holder), str(holder)), 30)

    with ExitStack() as servers:
        yield client


@pytest.mark.parametrize("status", [400, 503])
def test_a_learner_is_passed_over(client_of, status):
    learner = status, {"message": "etcdserver: rpc not supported for learner"}
    assert client_of(learner, learner, VOTER).call("kv/range", {}) == VOTER[1]


def test_a_request_that_one_member_rejects_goes_to_no_other(client_of):
    with pytest.raises(RejectedError, match="too large"):
        client_of((400, {"message": "etcdserver: request is too large"}), VOTER).call("kv/put", {})


def test_an_etcd_without_its_gateway_is_named(client_of):
    with pytest.raises(RejectedError, match="must set enable-grpc-gateway"):
        client_of((404, "404 page not found")).call("kv/range", {})


def test_certificates_are_checked_no_more_strictly_than_etcd_checks_them(client_of, monkeypatch):
    def as_in_python_3_13(**files):
        context = create(**files)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    create = ssl.create_default_context
    monkeypatch.setattr(ssl, "create_default_context", as_in_python_3_13)
    tls = client_of(VOTER)._tls
    assert tls.verify_mode == ssl.CERT_REQUIRED and tls.check_hostname
    assert not tls.verify_flags & ssl.VERIFY_X509_STRICT


def test_an_answer_without_a_header_is_passed_on(client_of):
    """The gateway leaves out whatever is empty."""
    assert client_of((200, {"count": "1"})).call("kv/range", {}) == {"count": "1"}


@pytest.mark.parametrize("typo", ["https:// 127.0.0.1:1", "https://[::1:1", "https://127..0.1:1"])
def test_a_mistyped_endpoint_is_passed_over(client_of, typo):
    for members in (typo, VOTER), (VOTER, typo):
        assert client_of(*members).call("kv/range", {}) == VOTER[1]
