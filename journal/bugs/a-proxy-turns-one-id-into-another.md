# Behind a proxy, a takedown removed another document

Case: `a-proxy-turns-one-id-into-another`. A lead from a tester, a model, shown by the developer who took the leads, a model.

**How it showed.** Through nginx with a URI in `proxy_pass`, `takedown /a x/../b` said that both were taken down. Both were still there, and `a` and `b` were gone for good. An absent id with a slash also stopped the look-up of the ids beside it.

**Cause.** The id went in the path. Such a proxy decodes `%2F`, merges slashes and resolves dots. The Java client's `get`, `put` and `delete`, and the commands that name a node, had the same form. The console sends a bulk, and has no id in any path.

**Fix.** The client sends the takedown of any id that needs escaping as a bulk of one, and returns its item as the answer. This is safe with older nodes too. Any other request whose last segment is escaped repeats it in `Quillstone-Last-Segment`, and a node refuses a path that differs. The command counts a receipt only if it has the id that was asked for.

**Not chosen.** Checking the answer's `_id` comes too late. A put cannot go as a bulk without changing a source that has line breaks.

**Cost.** One header, which older nodes ignore. Behind such a proxy, `get`, `put` and `delete` of an id with a slash get a 400, and `takedown` [listed such an id as absent](a-repeated-takedown-behind-a-proxy-calls-its-id-absent.md) once it was taken down. Other clients are not protected.

**Test.** `ClientTest.anIdThatAProxyCouldMisreadIsTakenDownInABody` and `anEscapedIdIsRepeatedInAHeader`, `DocumentApiTest.aPathThatAProxyHasTurnedIntoAnothersIsRefused`, `ProxyPagesTest.theReceiptOfAnotherIdDoesNotCount`.
