# A client belongs to one run, one process and the options it was given

## Problem

Four faults of the client gave wrong or missing answers under default settings, although the engine was right.

| A user | Got |
| --- | --- |
| Suspended `train`, deleted its run, trained another problem under that name, and woke it | The other problem's steps and result, and exit code 0 |
| Called a QNode, and then forked workers | Each other's values: they shared one socket |
| Ran `resume --min-ranks 1` | Nothing changed, as a default value counted as not given |
| Ran under `ulimit -v` or `ulimit -n` | 21 attempts, and then an error that did not name the limit |

## The run's identity

Only `stop` and `delete` had carried the run's creation time. Now every call after the first carries an
identity, and so do the calls that make up one `analyze`, `report`, `solve` or warm start. Each of those
had read the problem and the parameters in two calls, and could have paired two runs.

| Option | Judgement |
| --- | --- |
| The creation time | Already stored, but two problems would differ only by a clock |
| A random field in the run's entry | Stored runs lack it, so they need a second rule. An older release that wrote to the run would drop it |
| **A hash of creation time, problem, start and optimizer** | No change of format. Runs that collide compute the same problem from the same start |

We first checked the identity only when a run was opened. But history pages are objects with fixed names,
read after the entry, so a reader checks again afterwards. Pages are also *written* before the entry that
fencing refuses. A replaced leader that woke at a full page, which is 1 step in 64, overwrote the new run's
page with the old run's energies. A writer that finds a page under its name now checks the identity first.

That leaves the moment between this check and the write. A leader would have to sleep exactly there through a
deletion and 64 steps of the next run. The identity in the page's name would close it, and needs a new format.

## Forks

| Option | Judgement |
| --- | --- |
| Refuse calls from another process | Safe, but a pool of forked workers is how people scan a parameter |
| Compare the process id at each call | The child keeps its copies of the sockets, so the leader misses the parent's hang-up. A lock that another thread held stays locked |
| Redial, and share the parent's private cluster | Workers take turns on one rank, and lose it when the parent closes |
| **Close everything at the fork; a private cluster for each child** | Each worker pays one start of the processes |

Our first test let three workers make 25 calls each at once, and it passed on the faulty release. Calls that
collide break the connection, and each worker then redials. The swap needs one worker to leave its answer unread
while another asks, so the test now arranges that.

## Options

`Options` had served as what was given and as what a job runs with. Now `Options` has `None` for each thing that
was not given, and the stored `JobOptions` has no defaults at all. `auto` gives back the choice of ranks, threads or layout,
which `None` cannot. Asking the argument parser which options were on the command line would not have served Python.

Giving one option used to reset the others. So `resume --ranks 2` now fails on a run that stored `--min-ranks 4`.
We kept that, with a message: lowering a floor that nobody asked to lower is a quiet degradation.

An `OptimizerSettings` object cannot tell a default from a choice, and so gives every field. A mapping gives some.

## Errors that recur

Giving up when one message comes twice needs no list of errors. But a full disk repeats its message too, and
must be waited for. So the failing process names the cause from the error number and its own limits. `ENOMEM` is
lasting only if a limit on memory is set. On a standing cluster a limit may be one machine's, so that machine is
left out of the job. The job is refused when none is left, or at the third such failure.

A stored state that comes out with another digest is different: the message holds the wrong digest, which
chance does not repeat. A lone machine gives up when it gets the same one three times. A private cluster also
gives up when one of its processes has failed to start three times, where it used to wait a minute for a
leader.

An ignored `SIGCHLD` looked like a limit, and is none: children now reset it. It hid a second fault. With it
every exit code reads as 0, which meant "shut down", so a private cluster ended at its coordinator's first crash.

## SLURM

With `--no-kill`, SLURM 22.05 removes the script's dead node from the job like any other, and the job idles until
its time limit. Without it, every dead node would requeue the job, and spares would be useless. A follow-up
job would start only at the time limit. So the surviving tasks watch the allocation. All of them do, since any
few could be dead by then, at intervals that grow with the job.

Our first test of this failed although the script was right. It killed the script before `srun`, and the kernel
woke the stopped `srun`, which then cancelled the tasks. A power cut gives it no such chance.

## A child that is forked just after a Qiskit job

One of three forked workers once sent no request for two minutes. Forking straight after a result, with a traceback on a timer, gave one such child in 558 rounds of
three: it stood in OpenSSL's `SSL_new`. Qiskit runs each job on a new thread, which ends just after the result. We infer that the fork caught it in OpenSSL's handler for
an ending thread, which takes a lock and does not hold the interpreter's. Jobs now do their work on threads that stay alive, and 1,763 rounds had no hang.
A user's own thread that calls qshard and ends during a fork could still do this.
