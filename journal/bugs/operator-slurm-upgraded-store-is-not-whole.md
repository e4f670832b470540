# A SLURM store that was upgraded from 0.4.1 could not be copied or moved

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A copy of the store had no amplitudes, and could save none.

**Cause.** `train.sbatch` made `ledger/shards` a relative link to a folder outside the store.

**Fix.** The script renames that folder into the store, also where 0.5.0 has made the link, and leaves a link in the old place. A folder that is itself a link or a mount cannot be renamed. It gets an absolute link, so that the store can move, and a warning.

**Test.** `tests/examples/test_slurm_script.py`: `test_an_upgraded_store_holds_its_own_amplitudes`
