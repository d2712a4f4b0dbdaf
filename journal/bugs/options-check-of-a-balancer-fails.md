# A load balancer's OPTIONS check took every node out

**Found by** a tester, a model. HAProxy's plain `option httpchk` sends `OPTIONS /`, got 405, and marked a ready node as down. OpenSearch answers 200.

**Fix.** `OPTIONS` on any path that has a route gets 200 and `Allow`, with no key, since `option httpchk PATH` uses that method too. It gets the 503 of `GET /` while that does. A plain 200, as in OpenSearch, would have the balancer send requests to a node that is cold or cut off.

**Test.** `StatusApiTest.optionsIsAnsweredWheneverTheRootIs`.
