# Sweeps in forked processes

**Problem.** A point of 16 qubits trains in 0.1 s, and took 1.2 s of the client's one Python thread: Hartree-Fock 0.35, the survey of states 0.37, planning 0.16, and the rest in small parts. Threads gained 0.9 to 1.5.

| Option | Verdict |
| --- | --- |
| Load in a pool, and send the molecules back | A pickled molecule loses its other orbitals, and the survey stays serial |
| Fork for each heavy call | Other threads may be inside BLAS at the fork, and 0.3 s a point stay serial |
| Fork first, and let each process run whole points | Chosen. It is the same `solve`, so the bits are the same |

Three things need the whole list: every input is read before any run starts, a point may own a run under another name, and private clusters do not know of each other's memory.
Each process checks its share, and all wait for each other. If one has a bad input, a renamed run or over 24 qubits, or dies at any time, all are ended and the caller does the sweep alone. That path existed, raises the right error, and resumes whatever was committed. So errors need no way back from the processes.

**Result.** 128 points of N2 (10,8) from the command line took 33 s, against 104 s in release 0.4.1, with the same energies. That is one pair of runs at a load of 50 on 32 cores. Processor time rose from 138 s to 309 s, since each of 32 processes starts a private cluster and plans its first point cold.
