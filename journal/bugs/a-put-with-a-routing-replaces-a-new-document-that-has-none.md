# A put with a routing replaced a new document that had none

**Fixed. Found by** a tester, a model. The case is `a-put-with-a-routing-replaces-a-new-document-that-has-none`.

**How it showed.** A tenant read and replaced a document that another program had put with no routing. That program then got 409 for its own id.

**Cause.** A version with no routing answered to any, since it looked like one of 0.5, which dropped routings.

**Fix.** A new put records that it has none (`Version.unrouted`). Backups, copies and updates keep that, or its absence.

**Test.** `DocumentRoutingTest.aNewDocumentWithNoneAnswersToNone`. `ReleasedRoutingsTest` holds earlier documents to the old rule.

**Cost.** A program that puts with no routing and reads with one now gets 404. Each put has two more bytes in messages and in the log.
