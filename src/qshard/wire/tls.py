"""Mutual TLS 1.3 for control connections, with credentials that follow from the secret."""

import os
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from functools import lru_cache

from qshard.fork_guard import no_fork
from qshard.wire.errors import AuthenticationError
from qshard.wire.keys import derive


@lru_cache(8)
def tls_context(key: bytes, label: str, *, is_server: bool) -> ssl.SSLContext:
    """Both ends trust only the authority of this secret and label.

    Host names play no part, since every holder of the secret may be any node.
    """
    # X.509 is slow to import. By now a private cluster is starting, so the two overlap.
    from qshard.wire.certificates import authority_pem, holder_pem

    own_key = derive(key, f"control {label}")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname, context.verify_mode = False, ssl.CERT_REQUIRED
    if is_server:
        context.num_tickets = 0  # No session is ever resumed.
    context.load_verify_locations(cadata=authority_pem(own_key).decode())
    load_credentials(context, holder_pem(own_key, ["control"]))
    return context


def load_credentials(context: ssl.SSLContext, pem: bytes) -> None:
    """`ssl` loads keys only from files. Pipes meet no full disk, and no limit on a file's size."""
    with _readable_once(pem) as certificate, _readable_once(pem) as private_key:
        context.load_cert_chain(certificate, private_key)


@contextmanager
def _readable_once(data: bytes) -> Iterator[str]:
    with no_fork:  # A child that held the writing end would keep the reader waiting.
        reader, writer = os.pipe()
        try:
            with os.fdopen(writer, "wb") as pipe:
                pipe.write(data)
            yield f"/proc/self/fd/{reader}"
        finally:
            os.close(reader)


@contextmanager
def checking_the_secret() -> Iterator[None]:
    """Round a handshake: a certificate that is not ours means that the secrets differ."""
    try:
        yield
    except ssl.SSLCertVerificationError as error:
        raise AuthenticationError from error
