"""Machines that are stricter, or have fewer programs, than a developer's."""

import os

from tests.support.commands import SmallProblem, qshard_json

FIPS_POLICY = """openssl_conf = settings
[settings]
ssl_conf = contexts
[contexts]
system_default = fips
[fips]
SignatureAlgorithms = ECDSA+SHA256:ECDSA+SHA384:rsa_pss_rsae_sha256:RSA+SHA256
Groups = P-256:P-384
Ciphersuites = TLS_AES_256_GCM_SHA384:TLS_AES_128_GCM_SHA256
"""
NO_LIBRARY_SEARCH = "import ctypes.util; ctypes.util.find_library = lambda name: None\n"


def test_ranks_exchange_under_the_fips_policy_and_without_ldconfig(tmp_path):
    command = "evaluate", *SmallProblem(tmp_path).arguments, "--ranks", 2, "--transport", "tcp"
    (tmp_path / "openssl.cnf").write_text(FIPS_POLICY)
    (tmp_path / "sitecustomize.py").write_text(NO_LIBRARY_SEARCH)
    plain = {"OPENSSL_CONF": str(tmp_path / "openssl.cnf"), "PYTHONPATH": str(tmp_path)}
    (usual,), (found,) = qshard_json(*command), qshard_json(*command, env=os.environ | plain)
    assert found["energy"] == usual["energy"] and found["bytes_sent"] > 0
