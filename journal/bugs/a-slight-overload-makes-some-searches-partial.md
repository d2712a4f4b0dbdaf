# A slight overload makes some searches partial

**Open. Found by** the fixer of [floods](a-flood-makes-some-admitted-searches-partial.md), a model, in the load model. At 1.2 times goodput for 10 s, 0.5 to 1.3% of the admitted searches are partial, where 0.7 to 5% were.

[On real nodes of two cores](../floods.md#on-real-processes) it is 2 to 6%, no better than before, and 0.5% in a flood.

Where [a coordinator's loop](../a-full-loop.md#on-real-processes) is what fills up, it is 0.1 to 2%, and on the yardstick about 0.3%.

**Cause.** For its first second such an overload looks like a pause, and the window lets searches try their luck. [The journal](../floods.md) has the rules that ended it, each of which cost more searches during faults. What is left on real nodes was not traced. Their loops share two cores with searching, compiling and collecting, which the model lacks.

**Test.** `MissedTargetsTest.norDoesASlightOverload` is expected to fail.
