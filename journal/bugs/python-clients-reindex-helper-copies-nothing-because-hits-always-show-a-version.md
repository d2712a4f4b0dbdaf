# The Python client's `helpers.reindex` copies nothing

**Found by** an outside tester, a model. Its case is `python-clients-reindex-helper-copies-nothing-because-hits-always-show-a-version`.

**How it shows.** Every item gets 400, because the helper sends each hit's `_version` back as a `version`. Any hit of `helpers.scan` that is given to `helpers.bulk` fails alike.

**Cause.** `HitWriter` always writes `_version`, even for `"version": false`.

**Fix.** `version` is honoured, and is false by default in a scroll or a point in time. `elasticdump`, which dumps versions without asking, gets it. Other searches still show it unasked, since the manuals of released versions promise that.

**Test.** `PagesTest.anExportShowsVersionsOnlyIfAsked`.
