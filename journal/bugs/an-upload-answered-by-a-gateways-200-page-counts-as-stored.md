# An upload answered by a gateways 200 page counts as stored

Case: `an-upload-answered-by-a-gateways-200-page-counts-as-stored`. Found by a tester, a model.

**How it showed.** A backup and a list exited with 0, and were not in the bucket.

**Cause.** Any 200 passed for the store's.

**Fix.** An upload needs [the store's confirmation](../backup-protocol.md), and the seal looks for every file.

**Test.** `BucketsTest.anUploadThatAGatewayAnswersDoesNotCount`.

**Cost.** One `HEAD` for each object, on a store whose ETag is no MD5.
