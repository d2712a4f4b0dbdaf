# Every parameter is read, or cannot change the result

`expand_wildcards` was accepted and ignored, so `DELETE /news-*?expand_wildcards=closed` deleted the open indices. Nothing tied a route's list of parameters to what its handler reads.

**Options.** A table of parameters in a test goes stale. Noting which parameters a handler has read, and refusing the rest afterwards, is too late for a request that changes something. So the refusal of an unknown parameter now lists those of its route. `ParametersTest` asks each route for that list, sends nonsense in each, and expects a refusal unless the test gives a reason why any value will do.

**What it found.** One more that was ignored and can change an answer: `version` in the URL of `_search`.

**What it cannot find.** A parameter that is parsed and then misapplied, and a new route that nobody adds to its list. It leaves out `PUT /{index}`, the pages of a scroll, and the requests by which `restore` writes. `IndexListsTest` compares what the options for lists of names do with OpenSearch.

## Details of the behaviour

[The manual](../docs/guides/api.md#limits) has the limits.

A body has no byte order mark. `Expect: 100-continue` is honoured.
