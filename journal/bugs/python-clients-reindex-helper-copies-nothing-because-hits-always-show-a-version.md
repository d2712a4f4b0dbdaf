# The Python client's `helpers.reindex` copies nothing

**Open. Found by** an outside tester, a model. Its case is `python-clients-reindex-helper-copies-nothing-because-hits-always-show-a-version`. No fix has been tried.

**How it shows.** Every item gets 400, because the helper sends each hit's `_version` back as a `version`. Any hit of `helpers.scan` that is given to `helpers.bulk` fails alike.

**Cause, as read.** `HitWriter` always writes `_version`, even for `"version": false`.

**Test.** `OpenBugsTest.aHitShowsNoVersionUnlessAsked`, which is expected to fail.
