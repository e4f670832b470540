"""TLS certificates. They follow from the secret, so there is nothing else to hand out."""

import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from qshard.wire.keys import derive


def authority_pem(key: bytes) -> bytes:
    """The certificate of the authority that holders of this key trust."""
    authority = _private_key(key, "authority")
    usage = x509.KeyUsage(True, False, False, False, False, True, False, False, False)
    return (
        _certificate("authority", authority, "authority", authority, serial=1)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
        .sign(authority, SHA256())
        .public_bytes(Encoding.PEM)
    )


def holder_pem(key: bytes, hosts: Iterable[str]) -> bytes:
    """A certificate followed by its private key, for clients and servers on these hosts."""
    authority, holder = _private_key(key, "authority"), _private_key(key, "holder")
    names = x509.SubjectAlternativeName(map(_host_name, sorted(set(hosts))))
    uses = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
    certificate = (
        _certificate("holder", holder, "authority", authority, serial=2)
        .add_extension(names, critical=False)
        .add_extension(uses, critical=False)
        .sign(authority, SHA256())
    )
    private_key = holder.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return certificate.public_bytes(Encoding.PEM) + private_key


def _private_key(key: bytes, role: str) -> ec.EllipticCurvePrivateKey:
    """On P-256, which every policy of OpenSSL allows. The FIPS policy refuses Ed25519."""
    curve = ec.SECP256R1()
    number = int.from_bytes(derive(key, f"tls {role}")) % (curve.group_order - 1)
    return ec.derive_private_key(number + 1, curve)


def _certificate(
    role: str,
    subject: ec.EllipticCurvePrivateKey,
    issuer_role: str,
    issuer: ec.EllipticCurvePrivateKey,
    serial: int,
) -> x509.CertificateBuilder:
    """Valid at any time: a wrong clock must not lock a node out."""
    return (
        x509.CertificateBuilder()
        .subject_name(_name(role))
        .issuer_name(_name(issuer_role))
        .public_key(subject.public_key())
        .serial_number(serial)
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, tzinfo=UTC))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(subject.public_key()), False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer.public_key()), False
        )
    )


def _name(role: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, f"qshard {role}")])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
