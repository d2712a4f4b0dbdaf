# A scroll's second page forgets `ignore_unavailable`

**Found by** an outside tester, a model, beside the case `a-scroll-or-reindex-gets-404-for-an-exclusion-that-fits-nothing`.

**How it showed.** A scroll of `alias,absent` gave its first page, and then a 404.

**Cause.** `WalkTarget` kept the names without the options by which they were read.

**Fix.** It keeps `ignore_unavailable`, and whether `expand_wildcards` left out open indices.

**Test.** `PagesTest.aWalkRemembersToIgnoreWhatIsUnavailable`.
