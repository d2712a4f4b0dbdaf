# A node that missed a delete keeps the text for another day

**Open. Found by** the storage tester, a model. Case: `a-node-that-missed-a-delete-keeps-the-text-for-another-day-after-it-returns`.

**How it shows.** A node was down during a plain delete, and returned 25 hours later by a shifted clock. It kept the text in its files, where the manual says that it goes on the node's return. The text is never served, and takedowns are not affected.

**Cause.** `IndexState` dates dead text by when this replica applies the change, so its 20 hours begin at the catch-up. A change carries no time of day.

**No fix has been built.** These were weighed:

| idea | what stands in its way |
| --- | --- |
| Count all that a catch-up replaces as due. | Every short restart under writes would rewrite most of a node's segments. |
| Date back what dies just after a start, by the age of the store's files. | A quiet index has old files too, and a node that was cut off does not start. |
| Have the replica tell the store how long it was behind, once it has caught up. | This is the likely cure. The replica must keep that time across restarts. |

**Test.** `ErasureTest.theTextOfADeleteThatWasMissedForDaysGoesOnReturn` in the engine, which is expected to fail. Old dates on its files stand for the absence.
