# Answers that are built uncharged kill the coordinator

A tester, a model, found three cases: `one-msearch-of-histograms-kills-the-coordinator`, `one-field-caps-request-kills-the-coordinator` and `inner-hits-of-large-documents-kill-the-coordinator`.

**How it showed.** Small requests that need only `read` ended a node of 512 MB with `OutOfMemoryError`.

**Cause.** An answer took room in the `AnswerBudget` only once its handler had finished. Nothing counted what the handler built until then: empty buckets, an entry for each field and index, or findings that waited for others.

**Fix.** A request carries its share of that budget as an `AnswerRoom`. A search charges it through `SearchRoom` for buckets, the findings of inner hits, and its result. `_mget`, `_cat/shards` and `_field_caps` charge as they gather, and `_analyze` states its size. `_field_caps` keeps a bit for each field and index, and streams its answer.

**Cost.** Each search takes one more atomic update and a few small objects, which was not timed.

Charges for several indices' findings and for `fields` [were undone](a-plain-search-of-a-dozen-indices-now-gets-400-or-429.md).

**Test.** `LargeAnswersTest`.

`SearchRoom` at first copied each `Index` without its mark of secrecy, so a limited key got the whole index's scores again. `SecurityTest.aLimitedKeysAnswersAreTheSameWhateverIsHidden` caught that.

## What was left out

A developer, a model, later tried each thing that was still uncharged, on a node of 512 MB that only coordinates. Each figure is one run's most alive after a full collection.

| requests | before | after |
| --- | --- | --- |
| 300 `GET`s of 3 MB through a filtered alias, while shards take 10 s | Dead in 10 s | No full collection |
| 5,000 `_stats` of 990 indices | Dead | No full collection. 113 were answered, and the rest got 429. |
| 5,000 `_cat/indices` of them | Dead | The same, with 104 |
| 8,000 `_nodes/stats`, with a node paused | 342 MB | No full collection |
| Three `_msearch` of 100 aggregations over 8 indices of 60,000 values, with slow shards | 484 MB | 339 MB |
| 200 such aggregations, each by itself | 473 MB | 330 MB, and 327 with 600 |
| 300 searches of 140 indices of 900 fields, whose mappings are united | 141 MB | Unchanged: a union lasts only while a thread parses. |
| 40 bulks whose action lines are 2 MB of empty objects | Not tried | 173 MB, with no charge: the workers bound them. |
| 96,000 small searches, pipelined on 3,000 connections; 8,000 `_msearch` of 256; 16,000 `_mget` of 1,000 ids | 184 MB at most | Unchanged |

**Fix.** The server charges every read as a *report*, by the numbers of indices and nodes, unless its route says that it counts its own memory. So a new endpoint is bounded by default. A tree becomes text before it waits to be sent. `SearchRunner`, which every search passes, charges for the finding until it is a result, and `JoinedSearches` does while it waits for other indices. `FilteredReads` counts what it has read, and refuses whatever the documents' sizes, so that a refusal shows no hidden one. A source that is not to be shown is dropped at once.

The transport also counts large messages that wait for a loop, and drops more beyond an eighth of the heap. No real node was seen to die of those.

**Rejected.** A queue for reports, since one that waits for green health would hold up the next. A charge for all that a request has ever been given, since an `_msearch` passes far more through the heap than it holds.

**Not changed.** A census keeps one slice, a 64th of the vocabulary, until it ends. That is 6 MB for 2 billion standard documents. A put of 640 saved searches with 2.4 million terms is refused already.

**Cost.** With 1,000 indices, about 100 reports run at once for each 512 MB of heap, and further ones get 429. Each search adds up its finding's size once.

**Tests.** `HeldMemoryTest`, `FilteredReadsTest`, `JoinedSearchesTest` and `TcpNetworkTest.largeMessagesThatWaitForALoopAreBounded`.
