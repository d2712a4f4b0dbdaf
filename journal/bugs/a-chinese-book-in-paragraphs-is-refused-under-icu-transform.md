# A Chinese book in paragraphs is refused under `icu_transform`

**Found by** the stress tester, a model. Case: `a-chinese-book-in-paragraphs-is-refused-under-icu-transform`.

**Cause.** The filter forgot its terms after each value, so each paragraph paid for its ideographs again, against the new limit on a document's work. No release had this.

**Fix.** It keeps them for the whole document. A new document never profits from another's, so its price does not depend on the thread. Where nothing is charged, as on a replica, they last until a collection.

**Test.** `ExpandingRequestsTest.aDocumentPaysForAnIdeographOnceHoweverManyValuesHaveIt`.
