"""A real S3 server, which is MinIO, and a proxy in front of it that can misbehave.

`python -m faultlab.rig.s3 HOST PORT SERVER_PORT` runs a proxy that delays, drops and repeats
requests at random, and prints each fault.
"""

import http.client
import os
import sys
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from random import Random
from typing import Self, TypeAlias

Reply: TypeAlias = tuple[int, dict[str, str], bytes]
"""A status, headers and a body."""
Forward: TypeAlias = Callable[[], Reply]
Meddling: TypeAlias = Callable[[BaseHTTPRequestHandler, Forward], Reply | None]
"""It is given a request and a way to send it on. It returns the reply, or None to hang up."""

BUCKET = "qshard-tests"
MISHAPS = "delayed", "dropped", "failed", "unanswered", "late", "repeated", "repeated late"
_USER, _PASSWORD = "testing", "testing-only"
_MISHAP_SHARE = 0.03
_LONGEST_DELAY_S, _LATEST_S = 1.0, 10.0
_PASSED_HEADERS = "ETag", "Content-Range"


def environment_for(port: int, host: str = "127.0.0.1") -> dict[str, str]:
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


def server_command(folder: Path, address: str) -> tuple[list[str], dict[str, str]]:
    """Prepare a server's folder with one bucket. Return its command line and its variables."""
    variables = {
        "MINIO_ROOT_USER": _USER,
        "MINIO_ROOT_PASSWORD": _PASSWORD,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    arguments = "--quiet", "--certs-dir", folder / "certs", "--address", address, folder / "data"
    (folder / "data" / BUCKET).mkdir(parents=True, exist_ok=True)
    return ["minio", "server", *map(str, arguments)], variables


class Proxy(ThreadingHTTPServer):
    """Passes requests on to the server at another port of the same host."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(
        self, server_port: int, meddle: Meddling, host: str = "127.0.0.1", port: int = 0
    ) -> None:
        super().__init__((host, port), _Handler)
        self.port, self.target, self.meddle = self.server_address[1], (host, server_port), meddle

    def __enter__(self) -> Self:
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()

    def handle_error(self, *_: object) -> None:
        """Say nothing, since callers are killed in the middle of their requests."""


class _Handler(BaseHTTPRequestHandler):
    server: Proxy
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def _pass_on(self) -> None:
        size = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(size)) < size:
            raise ConnectionResetError
        method, path, headers = self.command, self.path, dict(self.headers)

        def forward() -> Reply:
            with closing(http.client.HTTPConnection(*self.server.target, timeout=60)) as server:
                server.request(method, path, body, headers)
                reply = server.getresponse()
                fields = {name: reply.getheader(name, "") for name in _PASSED_HEADERS}
                return reply.status, fields, reply.read()

        if (answer := self.server.meddle(self, forward)) is None:
            self.close_connection = True
            return
        status, fields, content = answer
        self.send_response(status)
        for name, value in (fields | {"Content-Length": str(len(content))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = _pass_on

    def log_message(self, *_: object) -> None:
        """Keep no log."""


def suffer(mishap: str, forward: Forward, later: Callable[[Forward], None]) -> Reply | None:
    """Treat a request in one of the ways of `MISHAPS`. `later` is given it to send again then."""
    if mishap.endswith("late"):
        later(forward)
    if mishap in ("unanswered", "repeated"):
        forward()
    if mishap == "failed":
        return 503, {}, b""
    return None if mishap in ("dropped", "unanswered", "late") else forward()


def _meddle_at_random(rng: Random) -> Meddling:
    def later(forward: Forward) -> None:
        def land() -> None:
            with suppress(OSError, http.client.HTTPException):
                forward()

        threading.Timer(rng.uniform(0, _LATEST_S), land).start()

    def meddle(request: BaseHTTPRequestHandler, forward: Forward) -> Reply | None:
        if rng.random() >= _MISHAP_SHARE:
            return forward()
        print(f"{(mishap := rng.choice(MISHAPS))}: {request.command} {request.path}", flush=True)
        time.sleep(rng.uniform(0, _LONGEST_DELAY_S) * (mishap == "delayed"))
        return suffer(mishap, forward, later)

    return meddle


if __name__ == "__main__":
    host, port, server_port = sys.argv[1:]
    Proxy(int(server_port), _meddle_at_random(Random(0)), host, int(port)).serve_forever()
