# The final figures of `solve` depended on the ranks that the run ended on

State: fixed

**Found by** a model, which compared runs under faults with their twins.

**How it showed.** After a run had gone on with another `--ranks`, its steps had the twin's bits, but the energy that `solve` returned differed by 3e-14.

**Cause.** The last analysis and the search for the exact energy were planned for the ranks of the moment, and with the last call's `--storage` and `--layout`.

**Fix.** Both are planned with the split nearest to the run's own, and an analysis also with its storage. Every format has those in its manifests, so nothing new is stored.
If that plan is refused for memory, one is made for the present ranks, with a notice. A simulation has no manifest and was missed at first: its analysis takes the split of its saved state.

Runs of several states had guessed their first rank count as a quarter of a sector's shards. That would not do: UCCSD of H12 has 32 shards on 32 ranks, and its plan for 8 can use only 16.
The price of the fix is that an analysis can use about as many ranks as its run could. That was two to four for hydrogen chains that were planned for one.

**Test.** `tests/cluster/test_final_figures.py`.
