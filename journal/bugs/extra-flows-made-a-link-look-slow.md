# The flows that a slow pair is given made a sound link look slow

State: fixed

**Found by** an independent record under faults, by a model, on overloaded cores. Release 0.4.1 gives no pair more flows.

**How it showed.** One of five equally limited links was called 13 times slower than the others, and its machine was set aside. No value was wrong.
On four namespaces at 500 Mbit/s, which shared three overloaded cores, it came back in two of three runs, as 2.9 and 8.1 times.

**Cause.** We suspected that crowded cores hid a late machine, as they [once had](first-of-three-ranks-judged-slow.md). But the samples showed two pairs that turned ten times slower in both directions, after the first step.
A survey had named them, since overload makes rates waver. Each then had up to 16 flows, and a pair's time for a byte was summed over its flows. A machine with two such pairs of three was as slow as they seemed.

**Fix.** Extra flows have connection numbers of their own, and their bytes count but not their time. A survey also leaves pairs with extra flows out of its standard, since they now look quick.

Four runs then named no link, and 0.6% of the samples were over three times slow, for 8.8%.

**Left.** Under overload a survey still names sound pairs. That costs them only threads.

**Test.** `tests/exchange/test_survey.py::test_the_flows_that_a_pair_is_given_do_not_make_its_link_look_slow`
