# Fresh writes get 429 after a long pause

**Open. Found by** an outside tester, a model, who saw it once, and then by `SwapsTest`. No fix has been tried, and it has no test of its own.

**How it shows.** For up to 2 s after a coordinator's pause of about 9 s, new writes get 429. Nothing is stored or lost.

**Cause, as read.** `PauseWatch` dates whatever arrives in that time from the start of the pause, since it may have waited at its sender. That guards against abandoned writes, so to narrow it needs care.

`SwapsTest` shares one cluster. A put of one case got 429 just after another case had paused its node. Each case now ends only once that node takes writes again. Their faults and assertions are unchanged.
