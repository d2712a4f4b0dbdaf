# A revoked key works again after a full stop

**Open. Found by** the author of [the revocations](../revocations.md), a model, by reasoning.

**How it shows.** A key is revoked while the controllers are away, and then every node stops. Controllers that start with the old list of keys take it, until a node that knows of the revocation starts.

**Cause.** A majority of the controllers counts as informed after 3 s. Waiting for every node would keep a cluster with one lost node from serving.

**Test.** `RevocationGossipTest.aKeyThatWasRevokedWhileTheyWereAwayStaysSo` is expected to fail.
