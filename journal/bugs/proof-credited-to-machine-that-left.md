# A machine that handed over during its proof counted as tested

State: fixed

**Found by** a model that read the code, and then forced it in a test. No release had the bug.

**How it would show.** A new machine is drained, or set aside as slow, while all ranks compute the proof. It comes back later, and its steps are committed although it may round differently.

**Cause.** The leader listed the machines before the proof, and trusted them all after it. The successor may have done all of that machine's work.

**Fix.** Only machines that are still in the group when the proof ends are trusted. The same holds for the detour of a growing run.
