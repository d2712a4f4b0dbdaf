# A swap lets one routing's write destroy another routing's document

**Found by** a tester, a model. Case: `a-swap-lets-one-routings-write-destroy-another-routings-document`.

**How it showed.** One tenant's put or delete was carried over another's document, which the copy had from before the reindex or from a third index.

**Cause.** `Comparison.wouldDisplace` spared only what clients had written since the last reindex.

**Fix.** It spares any document that a client with that routing could not replace, unless the source has supplied it or got it from the target (`hasBeenInSource`).

**Test.** `RoutedCopiesTest`.

**Cost.** None but the refusal.
