# The notice that `plan` asks for was too short for two withdrawals in one step (K166)

State: open

**Found by** [a run of 38 qubits](../large-runs-0.4.0.md), by a model.

**How it showed.** They needed 155 s, where `plan` had asked for 92.

**Cause.** Not traced. The links were a third slower than the forecast assumed.

**Fix.** None was tried. It costs the work of one step at most.

**Test.** None. It has shown only on 32 machines.
