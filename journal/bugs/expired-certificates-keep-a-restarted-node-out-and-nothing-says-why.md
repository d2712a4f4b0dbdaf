# Expired certificates keep a restarted node out, and nothing says why

**Fixed. Found by** a tester, a model.

**How it showed.** Open links outlast a certificate, so health stayed green. A restarted controller then reached nobody, and advised replacing its peers with empty folders.

**Cause.** The dates were checked only when a certificate was replaced, and a failed TLS handshake was taken for an ordinary closed connection.

**Fix.** A node whose certificate or authority is outside its dates makes health yellow, with what to do. It refuses to start with such a certificate of its own, so it never gives the wrong advice. Every failed handshake between nodes is counted and logged as a refusal, whatever its cause.

**Test.** `WatchedCertificateTest`.
