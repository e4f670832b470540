# An attempt to break the states that runs read

A model that had not written them tested the fixes of [states that runs read](states-that-runs-read.md) on real processes, with 8 qubits.
It found two bugs, both new since 0.5.0, and both now fixed: [a copy taken for a target](bugs/open-run-takes-a-copy-for-its-target.md) and [an import that refused later steps](bugs/repeated-import-refuses-later-steps.md).

## Found sound

- A search, a training, two evolutions, a spectrum, a simulation and a program of 0.5.0 that read one another: as folders, in a folder store, and imported beside another run of the source's name. They go on and verify, and `delete` names the right readers.
- `open_run` with only fidelities, with a variance and with a start, after the source was extended, removed, or replaced by a file or an empty folder. `resume --save-state final` before the first point, between points, and while the program is open.
- A replan that was killed before its first save, or failed for a lost start. Damage through shared links, and its repair.
- A kept state that was lost after its source had replaced it, until another run had its bits.
- Five races of a new reader with the deletion of its source. One of the two was refused each time.

Not tried: buckets, etcd, a leader's loss amid these changes, and other processors.

## Seen, and left

- A run that saves at each of its quick steps could not be used as a start while it went on: six of six calls got "Ask again".
- `verify --repair` exits 1, without saying why it cannot help, for a lost state that a run only keeps and that nothing can compute again.
- A program of 0.5.0 is refused after its target was replanned, as after an extension.

## The changed fault tests

| Test | Verdict |
| --- | --- |
| The lost target in `tests/api/test_losses.py` | The change was needed, since links outlive the source's files. But it was less strict: files were only emptied, and never missing. Now they are also removed, links included, before the bits are compared |
| A save that is removed during an import, in `tests/cluster/test_store.py` | Stricter: the report must name exactly that run, where a warning sufficed |
| A fork's amplitudes, in the same file | Stricter for a fork that can get them. But nothing asked any longer that one which lacks them is named. `test_a_fork_that_lacks_amplitudes_is_named` now does |

## The repeated import

[That bug](bugs/operator-repeated-import-restarts-search.md) is gone. The script that first showed it passed unchanged, in one run on a crowded machine: the import advanced the running search, which went on from the imported vectors. It cannot tell if the new cluster overtakes the copy.

The project's tests force that order, but have no real leader. Two of them fail if the entry is committed before the files. The test of pruning passed even if the files were named for the next epoch, and so pruned, since the import then copies them again.
`test_a_run_that_goes_on_does_not_prune_the_files_that_come_for_it` now asks that they are still there, and fails for that too.
