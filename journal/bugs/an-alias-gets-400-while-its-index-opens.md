# An alias gets a 400 while its index opens

**Found by** the promise checker, in the first run of `promises-of-swaps`, with a node killed on full cores.

**How it showed.** An alias was added to an index that had not opened yet. When the timeout ran out, the valid request got a 400 that said to send it again. Clients take a 400 as final, so the alias was never made, and writes to it got 404.

**Cause.** The coordinator waited for the lineage to settle, ignored that it had not, and passed on the controllers' rejection.

**Elsewhere,** by reading. An index that was created with aliases and opened late got "was created without its aliases", though it had them. And a move that had already joined two lineages could get a 400 or a 503, which say that nothing has changed.

**Fix.** The wait ends in a 503, or in a 500 if the request has made a join. The creation gets a 200 that is not acknowledged. A move that the controllers reject for another reason after its join gets the 500 too.

**Tests.** `HalfDoneTakedownTest.anAliasThatWaitsInVainForAJoinGets500IfItMadeThatAndElse503`, `AliasMoveTakedownsTest.aMoveThatIsRejectedAfterItsJoinSaysSo`, and `NewIndexTest`.
