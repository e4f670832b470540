# Predicting a step's time

## Problem

Before booking 512 machines for two weeks, a user must know whether a step takes one minute or three.

## Options

| Model | Result |
| --- | --- |
| Passes times one rate | The first version. It knows nothing of how much a pass computes, and was never fitted |
| Time a few tiles on the user's machine | Needs the kernels and the target hardware, and a login node has neither. Not built |
| Counts of work in the plan, times fitted rates | Chosen |

## What went wrong

Our guessed rates were 1.2 times too slow on dense circuits, 3.4 times on an electron sector and 7
times on a spin chain. The first fit had separate rates for shuffles and remaps, and gave a shuffle
7.2 ns a double and an operator's trip none. Shuffles come with operator passes, so the fit could not
tell them apart, and measured alone a shuffle costs what a remap does. With one rate for both (2.2
ns), the operator's trip is still almost free and its cost has moved into the rate for each
excitation. That rate has not been checked beyond 34 qubits.

Rates were fitted with 32 vCPUs busy, each sharing a core. On a 2-core machine with quiet neighbours
the same model was 52% too slow, which is why `--core-speed` exists.

For the network, the plain sockets' rate was too optimistic: inside a step we got 72% of it, since
every remap waits for the slowest rank. [docs/capacity.md](../docs/capacity.md) has the errors.
