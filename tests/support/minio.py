"""A real S3 server on loopback, and a proxy in front of it that can misbehave."""

import http.client
import os
import secrets
import subprocess
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import patch

from qshard.storage.store import s3
from qshard.storage.store.opening import open_bucket
from tests.support.etcd import eventually, free_ports
from tests.support.programs import require_programs

BUCKET = "qshard-tests"
_USER, _PASSWORD = "testing", "testing-only"


def environment_for(port, host="127.0.0.1"):
    """With these, boto3 reads no file of the user's and asks no address but the server's."""
    return {
        "AWS_ENDPOINT_URL": f"http://{host}:{port}",
        "AWS_ENDPOINT_URL_S3": f"http://{host}:{port}",
        "AWS_ACCESS_KEY_ID": _USER,
        "AWS_SECRET_ACCESS_KEY": _PASSWORD,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "NO_PROXY": host,
        "no_proxy": host,
    }


@contextmanager
def pointed_at(port, **changes):
    """Have this process and its new children use the server at this port."""
    with patch.dict(os.environ, environment_for(port) | changes):
        s3._client.cache_clear()
        try:
            yield
        finally:
            s3._client.cache_clear()


def server_command(folder, address):
    """Return MinIO's command line, and the variables that it needs."""
    require_programs("minio")
    variables = {
        "MINIO_ROOT_USER": _USER,
        "MINIO_ROOT_PASSWORD": _PASSWORD,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    arguments = "--quiet", "--certs-dir", folder / "certs", "--address", address, folder / "data"
    (folder / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
    return ["minio", "server", *map(str, arguments)], variables


class Minio:
    """A server with one bucket. While it is entered, boto3 is pointed at it."""

    def __init__(self, folder):
        self._folder, (self.port,) = folder, free_ports(1)
        self._pointing = pointed_at(self.port)

    def __enter__(self):
        self._pointing.__enter__()
        self.start()
        return self

    def __exit__(self, *error):
        self.kill()
        self._pointing.__exit__(*error)

    def start(self):
        command, variables = server_command(self._folder, f"127.0.0.1:{self.port}")
        with (self._folder / "minio.log").open("ab") as log:
            self._process = subprocess.Popen(
                command, env=os.environ | variables, stdout=log, stderr=log
            )
        eventually(self._serves)

    def kill(self):
        self._process.kill()
        self._process.wait()

    def new_url(self):
        return f"s3://{BUCKET}/{secrets.token_hex(4)}"

    def new_bucket(self):
        return open_bucket(self.new_url(), timeout_s=60)

    def _serves(self):
        assert self._process.poll() is None, (self._folder / "minio.log").read_text()
        with suppress(OSError):
            return s3.send(60, "list_objects_v2", {"Bucket": BUCKET})
        return None


class Proxy(ThreadingHTTPServer):
    """Passes requests on to a server.

    `meddle` is given each request and a function that forwards it and returns the reply. It returns
    the reply to give, or None to hang up.
    """

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, target_port, meddle=lambda request, forward: forward()):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.port, self.target_port, self.meddle = self.server_address[1], target_port, meddle

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, *_):
        """Callers are killed in the middle of their requests."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def _pass_on(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        method, path, headers = self.command, self.path, dict(self.headers)

        def forward():
            server = http.client.HTTPConnection("127.0.0.1", self.server.target_port, timeout=60)
            with closing(server):
                server.request(method, path, body, headers)
                reply = server.getresponse()
                return reply.status, {"ETag": reply.getheader("ETag", "")}, reply.read()

        if (reply := self.server.meddle(self, forward)) is None:
            self.close_connection = True
            return
        status, fields, content = reply
        self.send_response(status)
        for name, value in (fields | {"Content-Length": len(content)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = _pass_on

    def log_message(self, *_):
        pass
