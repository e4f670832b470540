# A wide, dilute sector on two ranks planned 2^25 rounds, and filled the memory

State: fixed

**Found by** independent testing of the engine, by a model.

**How it showed.** The variance of 61 spins with 5 up took 5 s on one rank. On two it gave no answer, and a rank passed 3 GiB.

**Cause.** Pauli terms borrow rows in rounds, which all had one number of row bits. It was raised until the largest block fitted as often as a batch has keys. A block is at least one row, so with long rows it never did.

**Fix.** Only a round that would read too much is cut by a further bit, and empty ones are left out. Our first version still charged each key the round's largest block. That bounded the memory, but left 8,500 rounds, and had not ended after 240 s. Adding up the keys' own blocks leaves about 350.

**Test.** `tests/sweeps/sector/test_dilute_rounds.py`
