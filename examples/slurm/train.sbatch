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
umask o= # Other users get no access, nor to the log that SLURM has made.
for stream in "/proc/$$/fd/"[12]; do [[ ! -f $stream ]] || chmod o= "$stream" || true; done

home=${QSHARD_HOME:-$PWD/qshard-runs}
slots=${QSHARD_SLOTS:-1}
spares=${QSHARD_SPARES:-1}
workers=$((SLURM_JOB_NUM_NODES - spares))
if ((workers < 1)); then
    echo "error: $SLURM_JOB_NUM_NODES nodes leave none beside $spares spares; lower QSHARD_SPARES" >&2
    exit 2
fi

if [[ -e $home/cluster.toml || -L $home/cluster.toml ]] &&
    [[ $(readlink "$home/cluster.toml") != job*.toml ]]; then
    echo "error: $home/cluster.toml belongs to another cluster; set QSHARD_HOME to another folder" >&2
    exit 2
fi

address_of() {
    scontrol show node "$1" | sed -n 's/.*NodeAddr=\([^ ]*\).*/\1/p'
}

# Up to release 0.4.1 the amplitudes lay beside the ledger, and 0.5.0 only linked them into the store.
old=$home/shards new=$home/ledger/shards
if [[ -d $old && -d $home/ledger ]] && [[ ! -e $new || -L $new ]]; then
    if [[ ! -L $old && $(stat -Lc %d "$old") == "$(stat -Lc %d "$home/ledger")" ]]; then
        rm -f "$new"
        mv -T "$old" "$new"
        ln -s ledger/shards "$old"
    else # A link or a mount keeps them on other storage. A copy could outlast the job.
        [[ -e $new ]] || ln -sfn "$(realpath "$old")" "$new"
        echo "warning: $new is a link, so copy the store with cp -aL" >&2
    fi
fi

# The cluster lives in a store and names no machine, so one file serves every allocation.
cluster=$home/jobs.toml
if [[ ! -e $cluster ]]; then
    case $(address_of "$SLURMD_NODENAME") in
    127.0.0.1) listen=127.0.0.1 ;;
    *:*) listen=:: ;;
    *) listen=0.0.0.0 ;;
    esac
    qshard cluster init "$cluster" --store "$home/ledger" --listen "$listen"
fi
ln -sfn "$(basename "$cluster")" "$home/cluster.toml"

# With --no-kill, SLURM keeps the job even if this script dies with its node. So every node looks
# out for that, at random times and so rarely that the whole job asks about every 10 s.
requeue_if_lost() {
    local script_node=$1 allocated
    while sleep $((1 + RANDOM % (20 * SLURM_JOB_NUM_NODES))) && kill -0 $$; do
        allocated=$(squeue --noheader --jobs="$SLURM_JOB_ID" --states=RUNNING --format=%N)
        if [[ $allocated ]] && allocated=$(scontrol show hostnames "$allocated") &&
            ! grep -qxF "$script_node" <<<"$allocated"; then
            scontrol requeue "$SLURM_JOB_ID"
        fi
    done
}
run_node() {
    local cluster=$1 slots=$2 script_node=$3 data=$4 address
    requeue_if_lost "$script_node" </dev/null &>/dev/null &
    address=$(address_of "$SLURMD_NODENAME")
    exec qshard node --cluster "$cluster" --name "$SLURMD_NODENAME" --slots "$slots" --notice 90 \
        --data-folder "$data" ${address:+--advertise "$address"}
}
# A node keeps no run in its data folder. That is local, as shared storage may have no locks.
data=$(mktemp --dry-run --tmpdir qshard-XXXXXXXXXX)

# --wait=0 and --kill-on-bad-exit=0 keep the other nodes alive when one ends.
srun --ntasks-per-node=1 --nodes="$SLURM_JOB_NUM_NODES" --whole --cpu-bind=none \
    --no-kill --kill-on-bad-exit=0 --wait=0 \
    bash -c "$(declare -f address_of requeue_if_lost run_node); run_node \"\$@\"" qshard-node \
    "$cluster" "$slots" "$SLURMD_NODENAME" "$data" &
nodes=$!

end_cluster() {
    local notice=${1:-0} latest=$((SECONDS + 90)) # That leaves 30 s for the requeue.
    # The client, if it still runs, only watches.
    kill "${client:-}" 2>/dev/null || true
    scancel --signal=TERM "$SLURM_JOB_ID" || true
    # The leader stays until the ranks have finished their step, or saved a position in it.
    local deadline=$((SECONDS + notice))
    while ((SECONDS < deadline)) && timeout 10 qshard cluster status "$cluster" &>/dev/null; do
        sleep 1
    done
    # After a second signal, a node does not wait for its step.
    scancel --signal=INT "$SLURM_JOB_ID" 2>/dev/null || true
    # A dead or hung node never reports its end. SLURM kills what is left when the job ends.
    deadline=$((SECONDS + 20))
    while ((SECONDS < deadline && SECONDS < latest)) && kill -0 "$nodes" 2>/dev/null; do sleep 0.2; done
}
exec {log}>&1 # The trap may run while the output goes to a file.
requeue() {
    echo "The time limit is near. Saved steps are kept, and the job is queued again." >&"$log"
    trap - EXIT
    end_cluster 85
    scontrol requeue "$SLURM_JOB_ID"
    exit
}
# Bash puts a trap off until a command in the foreground has ended, but it interrupts `wait`.
run_client() {
    qshard "$@" &
    client=$!
    wait "$client"
}
trap end_cluster EXIT
trap requeue USR1

# What is in the queue came from the job that cleared it last. SLURM gives out old IDs again.
job=$SLURM_JOB_ID
owner=$(cat "$home/last-job" 2>/dev/null || true)
if ((${SLURM_RESTART_COUNT:-0} == 0)); then
    rm -f "$home/job-$job.submitted"
    [[ $owner != "$job" ]] || { rm "$home/last-job" && owner=; }
fi
answer=$home/last-answer.json
run_client cluster status "$cluster" --json --wait-for 1 --timeout 600 >"$answer"
if [[ $owner && $(<"$answer") == *'"queue":["'* ]]; then
    touch "$home/job-$owner.submitted"
fi
if [[ $owner != "$job" ]]; then
    run_client cluster clear "$cluster" # The run of another job would go on, ahead of this one.
    echo "$job" >"$home/last-job"
fi
run_client cluster status "$cluster" --wait-for "$workers" --timeout 600
command=("$@")
if [[ -e $home/job-$job.submitted ]]; then
    # The run has stored these options, and `resume` may have changed them since.
    command=()
    while (($#)); do
        case $1 in
        --run) run=$2 ;;
        --run=*) run=${1#*=} ;;
        esac
        case ${1%%=*} in
        --steps | --save-state | --min-ranks | --priority | --threads | --transport | --storage | --layout | \
            --rounding | --spare-memory-gib)
            [[ $1 == *=* ]] || shift
            ;;
        --replan | --from-audit) ;;
        *) command+=("$1") ;;
        esac
        shift
    done
    if [[ ${command[0]} == train ]]; then # It must be given a length.
        run_client status "$run" --cluster "$cluster" --json >"$answer"
        [[ $(<"$answer") =~ \"steps\":([0-9]+) ]]
        command+=(--steps "${BASH_REMATCH[1]}")
    fi
fi
run_client "${command[@]}" --cluster "$cluster" --ranks $((workers * slots)) --spares $((spares * slots))
