# A GET of a large document never ended over slow links

Case: `a-get-of-a-large-document-never-ends-over-slow-links`. Suspected by one developer and shown by another, both models.

**How it showed.** With 1 MB a second between nodes, a GET of 6 MB with `timeout=40s` got 429 "was not read in time". It now takes 6 s.

**Cause.** `Settling` gave a holder 200 ms, and a little more at each try, and then dropped the request and began again. Each copy came after it had been given up, and the next queued behind it.

**Fix.** It still surveys again and tries the next holder, but goes on hearing those that it has asked. A late body counts if it has the very version that the latest survey found. A holder is asked a second time only once a small reply has overtaken the large one, as in a recovery.

**Cost.** Up to three copies travel at once, so a slow link that they share takes three times as long. A body that arrives in the middle of a survey is dropped. The small request is a `Read` of no keys, so no message is new.

**Test.** `SlowReadTest`. Its link at first let a small reply follow a large one by 1 ns, which the simulated network's jitter turned into overtaking.
