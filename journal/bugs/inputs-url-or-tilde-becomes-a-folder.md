# A URL, or a path with `~`, became a folder of that name

State: fixed

**Found by** a model, which used the release as a cloud user would.

**How it showed.** `--shard-folder s3://bucket/x` kept amplitudes in `./s3:/bucket/x`, on the disk that they were to outlive.
`run="~/runs/a"` made a folder `~`, which the obvious command does not remove, but the home folder instead.

**Cause.** Each entry point made a `Path` of its argument, which takes any text.

**Fix.** All pass through `paths.local_path`: the command line's paths in one place, runs' names, files that are read, and the cluster file's fields.
`pathlib` drops a URL's second slash, so one is enough to refuse. Expanding alone would have restarted a run or ledger that an earlier release
keeps under `./~`, in silence. So a path that also exists as written is refused.

**Independent attempt.** A model found that these still became local folders: a URL in `QSHARD_TRACE`, one that a program had made absolute or put behind `./`, `user@host:/path`, `s3:bucket`,
and `$SCRATCH/runs` from Python or a cluster file. `--basis ~/file` was not expanded. They are refused now, unless that folder exists. Expanding variables was rejected, since nodes and clients would disagree.
A cluster file's full paths are not checked, so that one which an earlier release wrote still opens on a new machine.

**Test.** `tests/api/test_paths.py`
