# Behind the manual's proxy, the console cannot take anything down over plain HTTP

**Open. Found by** a tester, a model. The case has this file's name.

**How it shows.** Opened as `http://archive.test/search/_console` behind nginx, the console searches, but a takedown gets 403 as from another origin.

**Cause.** Browsers send `Sec-Fetch-Site` only over HTTPS and to loopback. Without it `HeadCheck` compares `Origin` with `Host`, which the proxy has replaced. The test assumes one cure, a proxy that passes the name on in `X-Forwarded-Host`.

**Test.** `server/api/src/test/java/quillstone/api/ServerTest.java.theConsoleCanBehindAProxyOverPlainHttp` is expected to fail. No fix has been tried yet.
