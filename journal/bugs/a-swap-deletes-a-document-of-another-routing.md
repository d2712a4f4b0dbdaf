# A swap deleted a document of another routing

**Found by** a tester, a model, before any release had routings.

**How it showed.** After a reindex, one tenant puts an id straight into the copy. Another puts it into the source and deletes it there. The swap carried the delete over, and the first tenant's document was gone.

**Cause.** A deletion record had no [routing](../document-routing.md#the-rules), so the swap could not tell this from a program with unique ids that wrote to both indices and then deleted.

**Fix.** The record keeps the routing that the delete named, and `Comparison.wouldDisplace` compares it. All else reads `Change.routing`, which only a document has. It costs a routed delete those bytes.

**Tests.** `RoutedCopiesTest.evenIfTheSourceHasDeletedItsOwnSince`, and `DocumentRoutingTest.aDeletedIdIsFreeForAnyRouting`.
