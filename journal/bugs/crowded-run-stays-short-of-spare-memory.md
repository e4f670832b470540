# A run stays crowded, and short of spare memory, after its machine returns

State: open

**Found by** an independent attempt (by a model), in a [record under faults](../record-0.5.0.md). It costs time, and changes no bit.

**How it shows.** Five nodes have two slots and 1.1 GiB each. A run of 24 complex qubits has four marks, four ranks on four machines, and `spares=1`. One machine is killed, and is back five seconds later.
The ranks have meanwhile started on three machines, with 181 MiB of spare memory each where the plan counts on 261. They stayed so for the last six steps, which sent 2,312 MiB instead of 1,928. The run says so, and advises `resume --replan`.

**Likely cause.** `Reservation.has_more_spare_memory` looks only at the machines that the run holds. Nothing spreads as many ranks over more machines.

**Way round.** Give nodes one slot each.
