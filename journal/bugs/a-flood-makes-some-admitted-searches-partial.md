# A flood made some admitted searches partial

**Found by** the [checker of the promises](../runs/promises-checked.md#after-the-last-change-on-16-cores), a model. Of the searches that a flood admitted, 85 of 12,611 and 72 of 11,577 were partial, and marked so.

**Causes,** traced in the load model. The window's slack was not among them.

- Every coordinator had 64 places at rest, which together were 160 ms of the cluster's work.
- A search could start with half of its time gone, while others took two thirds of theirs.
- The aim fell only once searches ran out of time, and settled where one in 100 did.

**Fix.** [A flood is told from a fault](../floods.md), and then a search starts only with more time left than the slowest has needed, and the aim falls as searches come near their cutoff. No partial answer is turned into a refusal.

**Tests.** `MissedTargetsTest.aFloodLeavesNoAdmittedSearchPartial`. `AdmissionTest` has its tight bounds on a burst and on a queue again, and refusal before any queue is reported.

**Cost.** In a flood the model serves 97 to 105% of its goodput, as before. [A slight overload](a-slight-overload-makes-some-searches-partial.md) still has partial answers, and real nodes of two cores have a third of what they had in a flood.
