# A `regexp` ignores normalizers and folding

**Open. Found by** an outside tester, a model. Its case is `regexp-ignores-normalizers-and-folding`. No fix has been tried.

**How it shows.** On a keyword with the `lowercase` normalizer, `Juvenile.*` misses "Juvenile Court", and so excludes nothing under `must_not`. `folded` text fails alike.

**Cause, as read.** `ValueClauses.regexp` uses the pattern as it came, where `wildcard` goes through `Analyzers.exactPattern`.

**Test.** `OpenBugsTest.aRegexpGoesThroughTheNormalizer`, which is expected to fail.
