# On three ranks of a plan for four, the first machine is set aside for a slow link

State: open

**Found by** independent testing of ranks, by a model, on crowded cores. Release 0.4.0 has it too.

**How it showed.** A training of 20 qubits went on with three of four equal nodes. Whichever had rank 0 was said to have a link 2.3 to 4 times slower, and was set aside. On four ranks none was. No value was wrong.

**Cause.** Not established. The ranks' shares of the exchanges are then uneven, which the estimate of links may take for slowness.

**Fix.** None was tried. It costs time only, and `cluster lift` undoes it.

**Test.** None yet. It was seen only with real timings under load.
