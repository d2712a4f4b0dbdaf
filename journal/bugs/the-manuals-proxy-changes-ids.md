# The manual's own proxy changed ids

**Found by** the lister of promises, a model, by reading (Y5 in [the warnings](../warnings-reread.md)). Shown with nginx 1.22 in front of three nodes: a put of `%2Fa%20b` created the id `a b`.

**Cause.** The console's page gave a `proxy_pass` with a URI, so nginx decoded the path and merged its slashes. The console guards against that, but any other client of the same proxy could write or take down another id.

**Fix.** The example passes on the rest of `$request_uri`. The same put then creates `/a b`, and parameters and the console's page still arrive. It costs nothing.

**Test.** By hand, as above. No test in `bin/test` runs nginx.
