# A GET during a restore said 404 for a document that was still to come

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** A client could take a document of the backup for deleted.

**Cause.** Only searches knew of the restore.

**Fix.** `RestoringReads` answers 503 for an id that the index has never had. Behind a filtered alias a hidden document gets the same, or its 404 would give it away. A receipt's look-up keeps its 404, with `live` null, since takedowns go on. During a restore each read by id costs a read from the controllers.

**Test.** `RestoreSafetyTest.aHalfRestoredIndexNeverPassesForWhole`.
