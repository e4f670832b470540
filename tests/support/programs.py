"""System programs that tests need. A missing one is fetched, which needs no root.

It comes from Debian, or with `micromamba` from conda-forge if Debian has none.
"""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from filelock import FileLock

TOOLS = Path(__file__).parents[2] / ".tools"
PACKAGES = {"etcd": "etcd-server", "ip": "iproute2", "mkfs.ext4": "e2fsprogs", "nft": "nftables"}
CONDA_PACKAGES = {"minio": "minio-server"}
_PROGRAM_FOLDERS = "usr/bin", "usr/sbin", "bin", "sbin"


def require_programs(*names):
    """Put them on the PATH of this process and its children."""
    _extend("PATH", ["/usr/sbin", "/sbin"])
    for name in [name for name in names if not shutil.which(name)]:
        package, fetch = (
            (PACKAGES[name], _unpack) if name in PACKAGES else (CONDA_PACKAGES[name], _install)
        )
        TOOLS.mkdir(exist_ok=True)
        root = TOOLS / package
        with FileLock(TOOLS / f"{package}.lock", timeout=600):
            if not root.exists():
                with tempfile.TemporaryDirectory(dir=TOOLS) as scratch:
                    fetch(package, Path(scratch)).rename(root)
        _extend("PATH", [root / folder for folder in _PROGRAM_FOLDERS])
        _extend("LD_LIBRARY_PATH", sorted({path.parent for path in root.glob("**/lib*.so.*")}))


def _extend(variable, folders):
    present = filter(None, os.environ.get(variable, "").split(os.pathsep))
    os.environ[variable] = os.pathsep.join(dict.fromkeys([*present, *map(str, folders)]))


def _install(package, scratch):
    """Only for a program that is linked statically, since its folder is moved afterwards."""
    assert shutil.which("micromamba"), f"install {package}, or micromamba so that the tests can"
    place = "--root-prefix", scratch / "root", "--prefix", scratch / "files"
    source = "--override-channels", "--channel", "conda-forge", "--no-deps", package
    subprocess.run(["micromamba", "create", "-qy", *place, *source], check=True, timeout=500)
    return scratch / "files"


def _unpack(package, scratch):
    """With the libraries that this machine lacks, and package lists of its own."""
    for folder in "lists/partial", "archives/partial":
        (scratch / folder).mkdir(parents=True)
    settings = f"Dir::State::Lists={scratch}/lists", f"Dir::Cache={scratch}", "Debug::NoLocking=1"
    apt = ["apt-get", "-qy", *(f"--option={setting}" for setting in settings)]
    download = ["install", "--download-only", "--reinstall", "--no-install-recommends", package]
    for command in ["update"], download:
        subprocess.run([*apt, *command], check=True, timeout=300)
    for archive in (scratch / "archives").glob("*.deb"):
        subprocess.run(["dpkg", "-x", archive, scratch / "files"], check=True, timeout=60)
    return scratch / "files"
