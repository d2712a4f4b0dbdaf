# The Java client could not read a long string

Case: `java-client-calls-a-large-documents-answer-not-json`. Found by the clients tester, a model.

**How it showed.** `search --json` failed on a document with a string of 21 million characters, which the cluster stores.

**Cause.** Jackson's default limit on a string is 20 million.

**Fix.** `Response` has no such limit. The answer is still bounded at 512 MB.

**Cost.** Nothing.

**Test.** `ClientTest.aStringOfAnyLengthThatTheClusterStoresIsRead`.
