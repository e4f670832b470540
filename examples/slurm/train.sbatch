#!/bin/bash
# Trains under SLURM until the run is done, through dead nodes and time limits.
#
#   sbatch --nodes=65 --time=24:00:00 train.sbatch train circuit.qasm FCIDUMP --run water --steps 20000
#
# The arguments are a qshard command: train, solve or resume. Set in the environment:
#   QSHARD_HOME    a folder that all nodes share, for the runs     (./qshard-runs)
#   QSHARD_SPARES  nodes that stand by to replace dead ones        (1)
#   QSHARD_SLOTS   ranks on each node                              (1)
#
#SBATCH --job-name=qshard
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@120
set -euo pipefail

home=${QSHARD_HOME:-$PWD/qshard-runs}
slots=${QSHARD_SLOTS:-1}
spares=${QSHARD_SPARES:-1}
workers=$((SLURM_JOB_NUM_NODES - spares))
if ((workers < 1)); then
    echo "error: $SLURM_JOB_NUM_NODES nodes leave none beside $spares spares; lower QSHARD_SPARES" >&2
    exit 2
fi

# Each allocation has other nodes, so it gets a new cluster file on the same ledger.
cluster=$home/job-$SLURM_JOB_ID-${SLURM_RESTART_COUNT:-0}.toml
first_three=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n 1,3p)
coordinators=$(for name in $first_three; do
    scontrol show node "$name" | sed -n 's/.*NodeAddr=\([^ ]*\).*/\1/p'
done)
qshard cluster init "$cluster" --hosts "$coordinators" \
    --ledger-folder "$home/ledger" --shard-folder "$home/shards" --data-folder "$home/nodes"
ln -sfn "$(basename "$cluster")" "$home/cluster.toml"

# --wait=0 and --kill-on-bad-exit=0 keep the other nodes alive when one ends.
# shellcheck disable=SC2016
srun --ntasks-per-node=1 --nodes="$SLURM_JOB_NUM_NODES" --whole --cpu-bind=none \
    --no-kill --kill-on-bad-exit=0 --wait=0 \
    bash -c 'exec qshard node --cluster "$0" --name "$SLURMD_NODENAME" --slots "$1"' \
    "$cluster" "$slots" &
nodes=$!

end_cluster() {
    # The client, if it still runs, only watches.
    kill "${client:-}" 2>/dev/null || true
    scancel --signal=TERM "$SLURM_JOB_ID" || true
    wait "$nodes" || true
}
requeue() {
    echo "The time limit is near. Saved steps are kept, and the job is queued again."
    trap - EXIT
    end_cluster
    scontrol requeue "$SLURM_JOB_ID"
    exit
}
trap end_cluster EXIT
trap requeue USR1

qshard cluster status "$cluster" --wait-for "$workers" --timeout 600
if ((${SLURM_RESTART_COUNT:-0} == 0)); then
    qshard cluster clear "$cluster" # The run of a cancelled job would go on, ahead of this one.
fi
qshard "$@" --cluster "$cluster" --ranks $((workers * slots)) --spares $((spares * slots)) &
client=$!
wait "$client"
