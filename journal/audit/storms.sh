#!/bin/sh
# The audit of many machines, as root: storms.sh CHECKOUT NEW_FOLDER SEED [PART ...]
# It tests the checkout's last commit. Parts run one after another; "256" needs 32 cores and 45 GiB.
# `qshard` and a Python with the development dependencies must be on the PATH.
set -eu
mkdir "$2"
checkout=$(cd "$1" && pwd) out=$(cd "$2" && pwd) seed=$3 seconds=${STORM_SECONDS:-330}
shift 3
cd "$(dirname "$0")"
unset OMP_NUM_THREADS
git -C "$checkout" rev-parse --short HEAD > "$out/commit"

unpack() {
    mkdir "$out/$1"
    git -C "$checkout" archive "$2" src | tar -x -C "$out/$1"
    PYTHONPATH=$out/$1/src qshard demo lih > /dev/null 2>&1
}
judge() {
    python recorder.py twin "$out/$1/storm"
    python checker.py "$out/$1/storm" "$out/$1/faults.txt" "$out/$1"/logs/*
}
storm() {
    name=$1 nodes=$2
    shift 2
    python storm.py "$out/$name" "$out/$name.problem" "$nodes" $((seed + nodes)) "$seconds" "$@"
    judge "$name"
}
problem() {
    python workload.py "$out/$1.problem" "$2" "$3" "$4" "$seed"
}
part() {
    case $1 in
    16) problem 16 25 3 complex && storm 16 16 overlap-kill overlap-damage overlap-pause all-killed ;;
    64) problem 64 24 6 real && storm 64 64 all-killed ;;
    256) problem 256 22 4 real && storm 256 256 ;;
    molecule)
        chain=$(python -c 'print(";".join(f"H 0 {k % 3 / 10} {1.1 * k}" for k in range(12)))')
        qshard ansatz "$chain" --ansatz lucj --output "$out/molecule.problem" &&
            storm molecule 8 short-kill short-damage ;;
    patience)
        problem patience 26 170 complex &&
            python patience.py "$out/patience" "$out/patience.problem" && judge patience ;;
    members | late)
        problem "$1" "$([ "$1" = late ] && echo 24 || echo 21)" 3 complex &&
            python "$1.py" "$out/$1" "$out/$1.problem" "$seed" && judge "$1" ;;
    deletion-*) python deletion.py "$out/$1" "$seed" "${1#*-}" ;;
    guests) python guests.py "$out/guests" "$seed" ;;
    upgrade) unpack old 92d058d && python upgrade.py "$out/upgrade" "$seed" "$out/old" ;;
    *) false ;;
    esac
}

unpack new HEAD
export PYTHONPATH="$out/new/src"
for each in ${*:-upgrade guests 16 molecule patience members late deletion-etcd deletion-directory 64 256}; do
    part "$each" > "$out/$each.log" 2>&1 || echo "FAIL the part" >> "$out/$each.log"
    find "$out" -name '*.shard' -delete
done
grep -c '^ok' "$out"/*.log || true
! grep '^FAIL' "$out"/*.log
