#!/bin/sh
# The whole audit, side by side: repeat.sh NEW_FOLDER FIRST_SEED SECONDS
# `qshard` must be on the PATH. Each check writes a log with one "ok" or "FAIL" a line.
set -eu
mkdir "$1"
out=$(cd "$1" && pwd) seed=$2 seconds=$3
cd "$(dirname "$0")"
check() {
    name=$1 script=$2
    shift 2
    (python "$script.py" "$out/$name" "$@" || echo "FAIL the script") > "$out/$name.log" 2>&1 &
}
seeded() {
    check "$1-$2" "$1" $((seed + $2)) $((seed + $2 + 1000)) "$seconds"
}
for offset in 0 1000 2000 3000 1000000; do seeded answers $offset; done
seeded moving 4000
seeded moving 5000
seeded wide 6000
check chaos-local chaos local $((seed + 1)) "$seconds"
check chaos-directory chaos directory $((seed + 2)) "$seconds"
check chaos-etcd chaos etcd $((seed + 3)) "$seconds"
check exported exported 40
for script in interface extremes folders losses memory; do check $script $script; done
wait
grep -c '^ok' "$out"/*.log || true
! grep '^FAIL' "$out"/*.log
