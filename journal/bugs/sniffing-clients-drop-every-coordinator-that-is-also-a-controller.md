# Sniffing clients drop every coordinator that is also a controller

**Found by** the clients' tester, a model. Case: `sniffing-clients-drop-every-coordinator-that-is-also-a-controller`.

**Cause.** In `_nodes`, such a node with no data had only the role `cluster_manager`, and the npm and Python clients send nothing to a dedicated manager.

**Fix.** It also has the role `ingest`. Leaving `cluster_manager` out would have broken programs that look for it.

**Test.** `StatusApiTest.aCoordinatorNeverLooksLikeADedicatedManager`.
