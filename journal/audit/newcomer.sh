#!/bin/sh
# As a new user: newcomer.sh REPOSITORY FOLDER CORES demo|wheel|git
# FOLDER is new, and so are the home folder and the caches. Only pip's settings are kept.
set -eu
repository=$1 cores=$3
mkdir -p "$2/home" "$2/cache" "$2/elsewhere"
cd "$2"
top=$PWD
git clone -q "$repository" clone
clean() {
    env -i PATH=/usr/bin:/bin HOME="$top/home" XDG_CACHE_HOME="$top/cache" \
        ${PIP_CERT:+PIP_CERT="$PIP_CERT"} taskset -c "$cores" "$@"
}
timed() {
    began=$(date +%s)
    clean "$@"
    echo "took $(($(date +%s) - began)) s: $*"
}
if [ "$4" = demo ]; then
    cd clone
    timed ./run --version
    timed ./run demo
    timed ./run demo
    git status --short
    exit
fi
clean python3 -m venv venv
if [ "$4" = wheel ]; then
    clean venv/bin/pip wheel --quiet --no-deps --wheel-dir dist ./clone
    clean venv/bin/pip install --quiet dist/*.whl
else
    clean venv/bin/pip install --quiet "git+file://$top/clone"
fi
rm -rf clone
cd elsewhere
qshard=$top/venv/bin/qshard
clean "$qshard" ansatz lih --output lih
timed "$qshard" train lih/circuit.qasm lih/FCIDUMP --params lih/params.txt --run run --steps 5 --ranks 3
clean "$qshard" verify run
clean "$qshard" report run --output run.html
