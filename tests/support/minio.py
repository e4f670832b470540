"""A real S3 server on loopback."""

import os
import secrets
import subprocess
from contextlib import contextmanager, suppress
from unittest.mock import patch

from faultlab.rig.s3 import BUCKET, environment_for, server_command
from qshard.storage.store import s3
from qshard.storage.store.opening import open_bucket
from tests.support.etcd import eventually, free_ports
from tests.support.programs import require_programs


@contextmanager
def pointed_at(port, **changes):
    """Have this process and its new children use the server at this port."""
    with patch.dict(os.environ, environment_for(port) | changes):
        s3._client.cache_clear()
        try:
            yield
        finally:
            s3._client.cache_clear()


class Minio:
    """A server with one bucket. While it is entered, boto3 is pointed at it."""

    def __init__(self, folder):
        require_programs("minio")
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
