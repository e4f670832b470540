"""Releases of etcd, and what is said when it fails. Scripts stand in for releases not at hand."""

import os
import shutil

import pytest

from qshard.cluster.etcd.program import find_etcd
from qshard.errors import InputError
from tests.support.etcd import EtcdCluster, eventually
from tests.support.programs import require_programs

SAN_FLAG = "peer-skip-client-san-verification"


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Puts a shell script first on the PATH, as the etcd of this version."""
    require_programs("etcd")
    real = shutil.which("etcd")

    def install(version, body=""):
        script = tmp_path / "bin/etcd"
        script.parent.mkdir()
        script.write_text(
            f'#!/bin/sh\nreal="{real}"\n'
            f'if [ "$1" = --version ]; then echo "etcd Version: {version}"; exit; fi\n{body}\n'
        )
        script.chmod(0o755)
        monkeypatch.setenv("PATH", f"{script.parent}{os.pathsep}{os.environ['PATH']}")

    return install


def first_failure(folder):
    cluster = EtcdCluster(folder, size=1)
    cluster.start(0)
    try:
        return eventually(lambda: next((line for line in cluster.news if "exited" in line), ""))
    finally:
        cluster.__exit__()


@pytest.mark.parametrize("version", ["3.4.22", "3.5.6", "3.6.0", "3.7.5"])
def test_each_release_gets_the_flag_by_the_name_that_it_knows(install, tmp_path, version):
    install(version, f'printf "%s\\n" "$@" > {tmp_path}/flags; exit 1')
    first_failure(tmp_path)
    flags = (tmp_path / "flags").read_text().split()
    if version < "3.6":
        assert f"--experimental-{SAN_FLAG}=true" in flags
    else:
        assert f"--{SAN_FLAG}=true" in flags
        assert not [flag for flag in flags if flag.startswith("--experimental")]


@pytest.mark.parametrize(
    ("flag", "error"),
    [
        ("--no-such-flag", "flag provided but not defined: -no-such-flag"),
        ("--cert-file=/absent.pem", "/absent.pem: no such file or directory"),
        ("--heartbeat-interval=900", "should be at least as 5 times as --heartbeat-interval"),
    ],
)
def test_etcds_own_error_is_shown(install, tmp_path, flag, error):
    version = ".".join(map(str, find_etcd().version))
    install(version, f'exec "$real" "$@" {flag}')
    assert error in first_failure(tmp_path)


def test_an_old_release_is_refused_by_name(install):
    install("3.3.15")
    with pytest.raises(InputError, match=r"is etcd 3\.3\.15, which is too old.*conda-forge"):
        find_etcd()


@pytest.mark.parametrize("version", ["3.4.21", "3.5.5", "3.8.0", "4.0.0"])
def test_a_release_that_is_not_known_to_work_reads_folders_but_is_no_member(
    install, tmp_path, version
):
    install(version)
    assert ".".join(map(str, find_etcd().version)) == version
    with pytest.raises(InputError, match=f"is etcd {version}, which is too (old|new): "):
        EtcdCluster(tmp_path, size=1).start(0)


def test_a_missing_etcd_can_be_had_without_root(monkeypatch, tmp_path):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(InputError, match=r"not on the PATH.*without root.*conda-forge"):
        find_etcd()
