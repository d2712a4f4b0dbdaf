# Behind the manual's proxy, the console cannot take anything down over plain HTTP

**Found by** a tester, a model. The case has this file's name.

**How it showed.** Opened as `http://archive.test/search/_console` behind nginx, the console searched, but a takedown got 403 as from another origin.

**Cause.** Browsers send `Sec-Fetch-Site` only over HTTPS and to loopback. Without it `HeadCheck` compared `Origin` with `Host`, which the proxy had replaced.

**Fix.** The console sends a header of its own, which a browser lets another origin send only after a preflight. The nodes' preflight allowed any header, and now allows those that are asked for, except that one. To go by `X-Forwarded-Host` would have needed a change to every proxy that is in use, and many leave the port out of it.

**Tests.** `ServerTest.theConsoleCanBehindAProxyOverPlainHttp` and `AllowedOriginsTest`.

**Cost.** A proxy that answers preflights by itself, and allows any header, now lets that origin write over plain HTTP, with whatever key it has.
