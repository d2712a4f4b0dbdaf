# An `_msearch` with `top_hits` gets 429 for ever on an idle cluster

**Found by** the stress tester, a model. Case: `an-msearch-with-top-hits-gets-429-for-ever-on-an-idle-cluster`.

**Cause.** The fix for requests that multiply charged every search with `top_hits` for 32 copies of its query, until its whole `_msearch` had ended. No release had this.

**Fix.** It pays for one. Further large searches of its buckets run beside that one only while half of the room is free, and give their room back as they end.

**Rejected.** Fewer at once for every long query, which would slow it on an idle cluster too.

**Test.** `SearchParserTest.oneTopHitsWeighsAboutOneMoreSearch`.
