# `takedown` leaves live documents that the API takes down

**Found by** an outside tester, a model. It left a document of a closed index, a whole batch through an alias of two indices, and an id that was live only in another index of the lineage. Case: `takedown-command-leaves-live-documents-that-the-api-takes-down`.

**Cause.** Its lookup was an `_mget` of the named index, which refuses the first two and knows nothing of the third.

**Fix.** Receipts can be read under every name that takes a takedown, and the 404 for a missing one says whether the id is `live` anywhere in the lineage. The command goes by that. It keeps its `_mget` for nodes of the last release.

**Test.** `TakedownLookupTest.itFindsEveryDocumentThatTheApiWouldTakeDown`.
