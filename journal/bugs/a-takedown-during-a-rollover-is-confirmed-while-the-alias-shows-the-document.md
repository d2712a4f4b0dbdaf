# A takedown during a rollover is confirmed while the alias shows the document

**Fixed. Found by** a tester, a model. The case has this file's name.

**How it showed.** A takedown through an alias was slow on its way to the replicas. The alias rolled over, and a feed put the id again, into the new index. The takedown then got 200, and the alias showed the text.

**Cause.** The put had looked for the takedown before it was stored. `PartingGate` withheld the 200 only if the alias had left the lineage altogether.

**Fix.** It also does if the alias stood for one lineage as the takedown began, and now spans several.

**Test.** `StrandedWritesTest.aTakedownThatARolloverOvertakesIsNotAcknowledged`.

**Cost.** A takedown that is under way at such a change gets 500, even if it named the index. It holds in that index, and can be sent again by that name.
