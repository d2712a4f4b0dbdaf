# A swap deletes a document of another routing

**Open.**

**How it shows.** After a reindex, one tenant puts an id straight into the copy. Another puts it into the source and deletes it there. The swap carries the delete over, and the first tenant's document is gone.

**Cause.** A deletion record has no [routing](../document-routing.md#the-rules), so the swap cannot tell this from a program with unique ids that wrote to both indices and then deleted. To refuse every such delete would stop those programs.

**Way round.** Write to the copy only after the swap, or keep ids unique.

**A fix** would keep the deleted document's routing in the record, for `Comparison.wouldDisplace` to compare. Every reader of a version's routing would then have to tell a record from a document, since the id is free for any routing again.

**Test.** `RoutedCopiesTest.evenIfTheSourceHasDeletedItsOwnSince`, a `@KnownBug`.
