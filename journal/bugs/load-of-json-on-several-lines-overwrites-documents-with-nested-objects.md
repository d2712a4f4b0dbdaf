# `load` of JSON on several lines replaces documents with its nested objects

**Found by** an outside tester, a model. A file began `{ "id": "brown",` and cited `{ "id": "plessy" }` on a line of its own. The citation replaced that opinion. Case: `load-of-json-on-several-lines-overwrites-documents-with-nested-objects`.

**Cause.** The first bytes alone chose between lines and values, and any line that parsed was a record.

**Fix.** `JsonLines` looks ahead from a line that leaves a bracket open. If later lines go on with it, the rest of the file is read as JSON values, which stops at the first error. Two whole objects in a row prove that it was only a record cut short. Always reading values was rejected, since one cut line would then end a load. Several objects on one line are now read too.

**Test.** `JsonRecordsTest.whereverLinesEndANestedObjectIsNoRecord` tries every way to break one record. The two tests after it have damaged files.
