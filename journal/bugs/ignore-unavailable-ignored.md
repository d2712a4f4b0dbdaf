# `ignore_unavailable` was accepted and ignored

Case: `ignore-unavailable-ignored`. Found by a model, from public reports.

**How it showed.** `/archive,retired/_search?ignore_unavailable=true` got a 404.

**Cause.** The flag was read after the names had been checked.

**Fix.** With the flag, in the URL or in the header of an `_msearch` item, other names are skipped. A list
that does not select the collection, or that excludes an index, gets a 400 that names the flag.

**Cost.** None.

**Test.** `SearchApiTest.skipsAnUnavailableIndexOnlyWhenAsked`.
