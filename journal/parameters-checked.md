# Every parameter is read, or cannot change the result

`expand_wildcards` was accepted and ignored, so `DELETE /news-*?expand_wildcards=closed` deleted the open indices. Nothing tied a route's list of parameters to what its handler reads.

**Options.** A table of parameters in a test goes stale. Noting which parameters a handler has read, and refusing the rest afterwards, is too late for a request that changes something. So the refusal of an unknown parameter now lists those of its route. `ParametersTest` asks each route for that list, sends nonsense in each, and expects a refusal unless the test gives a reason why any value will do.

**What it found.** One more that was ignored and can change an answer: `version` in the URL of `_search`.

**What it cannot find.** A parameter that is parsed and then misapplied, and a new route that nobody adds to its list. It leaves out `PUT /{index}`, the pages of a scroll, and the requests by which `restore` writes. `IndexListsTest` compares what the options for lists of names do with OpenSearch.

## Details of the behaviour

The limits that [the manual](../docs/guides/api.md#limits) leaves out, because only unusual requests meet them:

| of | limit |
| --- | --- |
| A document's values, counted for each sub-field and `copy_to` target too | 33 million |
| A `boost` | A million |
| Dates or numbers in a `terms` | Up to 128 count as a clause each. |
| Field names with `*` | 4,096. With them expanded, a query may have 65,536 clauses and 16 million characters. |
| A query string | 256 `(`. In `simple_query_string`, `+` and `\|` count too. |
| A regular expression | 200 groups, and 1,000 characters with its repeats spelled out. Very complex ones, such as `.*a.{12}`, are refused. |
| `max_expansions` | Counted for each word of a phrase |
| `minimum_should_match`, `quote_field_suffix` | 256 characters |
| `_source` paths; `filter_path` | 65,536 characters in all; 256 keys |
| Aggregations | 32 MiB shown, and 16 MiB of different values counted |
| A snippet | 10,000 characters, with tags of 200 |
| `_meta` and `dynamic_templates`; the fields' full names | 100,000 characters together; four million. `_field_caps` lists no object deeper than 20. |
| A client that holds memory which others need | It must keep up 64 KiB a second. |

A body has no byte order mark. `Expect: 100-continue` is honoured.
