# `accept-loss` never ended if a retired controller had a later log

**Found by** a tester, a model. The case is `accept-loss-never-ends-if-a-retired-controller-has-a-later-log`, plain and with `--one-change`.

After a change of the controllers their folders were lost, and one got an old copy back. The override exited 0, and they said "is catching up" for ever.

**Cause.** The retired controller had the best log, so the others would vote for no other. It could not lead, for three reasons, each of which hid the next:

- The order went only to the set that the node believed in.
- Its log ends in the middle of the step that dropped it, and Ratis neither votes nor stands with such a log.
- Once it led, no data node called it, and it knew none of their addresses.

**The same kind, found on the way.** When the holder went silent after the order, the others went on with its voters written into another log, or from an empty log. A newcomer's copy, which does not name it yet, set a floor that nobody could reach. Opening the log with other voters forgot the order, and all that had been heard.

**Fix.** [The best log can lead, and the order is bound to its voters](../going-on-from-a-retired-log.md). The command fails, and names the node, unless the controllers can then elect a leader.

**Test.** `ChangingSetTest.aLossGoesOnFromTheLogOfARetiredController`, `RandomLossesTest.aFollowerRefersTheNodesToALeaderThatTheyNoLongerCall`, `ReadmissionTest` and `InspectionsTest`.

**Cost.** A retired controller asks the voters where they stand twice a second, and opens its log twice more after it is dropped. An override that fails takes up to about 9 s.
