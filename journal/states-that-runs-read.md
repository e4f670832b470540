# Who keeps a state that another run reads

A run that starts from a stored state, or has a fidelity with one, stored its source's name and identity. The source knew nothing of it.
So extending, replanning, moving, deleting or importing the source ended the reader for good, and a replan dropped vectors before anything could replace them.
[The internals](../docs/internals/jobs.md#states-that-runs-read) describe the result.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Refuse to extend a source while it has readers | It forbids plain use, and nothing can forbid `mv` or `rm` |
| Every reader copies the state | A state of 4 TiB would be copied for each reader, through a bucket too |
| The source keeps it for named readers | Chosen for standing clusters, whose leader orders all changes. No byte moves |
| The reader has hard links | Chosen for folders. It copies only where linking fails, and a temporary run on another file system goes without, since that may be memory |
| An import rewrites its readers' pointers | Settings are part of a run's identity. Looking a state up by shape and digest needs no rewriting, and also finds one that was computed again |
| List readers by identity | The first version of the field. An import gives a fork a new identity, so readers are listed by name, and count for as long as that run reads that content |
| Put a replan's old vectors among the kept states | Undoing it also needs the old plan, data and options, so they have a record of their own |
| Drop those at the new plan's first commit | An evolution's first commit is its test vector, before it has loaded its start. They stay until a step or a save |

## Wrong guesses

- A state that its source has replaced was at first only waited for when its files were lost, though nothing could compute it again. It is now named, and any other run with the same bits serves.
- Copying an import's files before its entry is not enough. The run that goes on meanwhile prunes attempts of earlier epochs, so the files are named for a much later one. That in turn left them for ever if the run overtook the import, so the import removes them.
- A held molecule was at first never taken to its run's orbitals. That refused a cation whose hole points along another axis, although its integrals are the same.

## Cost

Disk: a replaced state stays until its last reader is deleted, once for all readers. Links take no room, but removing their source then frees none. Across file systems each reader has one copy.
A replan holds the old vectors beside the first new save, as any save does.

Time, in ms, for a training of 8 qubits from a stored start: the median of 9 calls, for three rounds of old and new in turn, on four cores of a machine with a load above 100.

| | 0.5.0 | Now |
| --- | --- | --- |
| Create it and take one step, as a folder | 144, 164, 280 | 199, 210, 336 |
| The same in a folder store | 1,110, 1,115, 1,500 | 1,318, 1,502, 1,552 |
| Delete it from the store | 83, 76, 205 | 113, 223, 257 |

That is paid once for a run, and a few reads of the ledger each time that its ranks start. Linking takes one call for each file, and was not timed for large states.
Deleting a source, or its last reader, also lists the ledger's runs.

## Limits

- A reader of format 7 is protected from `delete` at once, but from an extension or a replan of its source only after it has next gone on.
- A request that stores nothing keeps no state, so it still asks to be repeated if its source replaces the state meanwhile.
