"""Records and checks a checkout of qshard. It needs root, ip, tc, nft, curl, etcd and minio.

    python audit.py CHECKOUT OUTPUT [--ledgers etcd,bucket] [--seed N] [--seconds S] [--limit S]

Each record has network and process namespaces of its own, so no packet and no process leaves it.
The exit code is 1 for a violation, or for a planted error that the checker has missed.
"""

import argparse
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ISOLATED = "unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"
REAPER = "bash", "-c", 'ip link set lo up; "$@"; exit $?', "reaper"
VARIABLES = {
    "AWS_ENDPOINT_URL": "http://10.9.0.200:9000",
    "AWS_ACCESS_KEY_ID": "audit",
    "AWS_SECRET_ACCESS_KEY": "audit-only",
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    "MINIO_ROOT_USER": "audit",
    "MINIO_ROOT_PASSWORD": "audit-only",
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
}
TWINS = [
    ["ground", "loss", "start", "evolve", "spectrum", "green", "search", "casscf", "solve"],
    ["adapt", "adam", "spsa", "churn", "lbfgs", "scipy", "natural", "sweep", "imaginary"],
    ["exact", "simulate", "kept", "lent"],
]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--ledgers", default="folder-store,bucket,etcd,directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=330, help="of faults")
    parser.add_argument("--limit", type=int, default=600, help="seconds for a whole record")
    given = parser.parse_args()
    python, output = given.checkout.resolve() / ".venv/bin/python", given.output.resolve()
    os.environ.update(VARIABLES)
    inputs, twins = output / "inputs", output / "twins"

    def isolated(script, *words):
        words = [*ISOLATED, *REAPER, "timeout", given.limit + 15, python, HERE / script, *words]
        return subprocess.run([*map(str, words)], check=False).returncode

    def record(ledger):
        (folder := output / f"{ledger}-{given.seed}").mkdir()
        isolated("record.py", folder, inputs, ledger, given.seed, given.seconds, given.limit)
        return check(folder)

    def check(folder):
        for twin in undisturbed:
            twin.result()
        words = [python, HERE / "check.py", folder, twins]
        done = subprocess.run(words, check=False, capture_output=True, text=True)
        (folder / "verdict.txt").write_text(done.stdout + done.stderr)
        print(done.stdout + done.stderr, flush=True)
        if not done.returncode:
            shutil.rmtree(folder / "disks")
        return done.returncode

    if is_new := not twins.exists():
        twins.mkdir(parents=True)
        line = f"import problems, pathlib; problems.write_inputs(pathlib.Path({str(inputs)!r}))"
        subprocess.run([python, "-c", line], cwd=HERE, check=True)
    with ThreadPoolExecutor(8) as pool:
        undisturbed = [
            pool.submit(isolated, "client.py", "twins", f"twin{k}", twins, inputs, "-", *kinds)
            for k, kinds in enumerate(TWINS * is_new)
        ]
        sys.exit(any(list(pool.map(record, filter(None, given.ledgers.split(","))))))


if __name__ == "__main__":
    main()
