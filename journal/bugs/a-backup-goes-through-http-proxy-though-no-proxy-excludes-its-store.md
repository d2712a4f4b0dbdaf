# A backup goes through http proxy though no proxy excludes its store

Case: `a-backup-goes-through-http-proxy-though-no-proxy-excludes-its-store`. Found by a tester, a model.

**How it showed.** The proxy got every request, documents included.

**Cause.** The library matches `no_proxy` against whole names, and ignores `https_proxy`.

**Fix.** `ProxySetting` reads the three variables as curl does.

**Test.** `ProxySettingTest`.

**Cost.** An `https` endpoint no longer uses `http_proxy`.
