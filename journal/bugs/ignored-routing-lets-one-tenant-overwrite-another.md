# Ignored routing lets one tenant overwrite another

**How it showed.** A put of id 1 with `routing=b` replaced that with `routing=a`, and a `GET` with `routing=a` gave the second.

**Cause.** The parameter was accepted and dropped.

**Fix.** It is [stored and checked](../document-routing.md).

**Tests.** `DocumentRoutingTest`, the racing puts of `OverlappingWritesTest`, `IncrementalBackupTest`, and a quarter of the `SMALL` and `CONDITIONS` seeds.

**Cost.** Its length and a byte or two in each version that has one.
