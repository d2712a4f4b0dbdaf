# Search features beside OpenSearch

Milliseconds for one request at a time, as the JDK's HTTP client sees them. A ratio above 1 means that Quillstone is faster.
These are waits on an idle cluster, and say little about capacity. They were measured with the first release's index.

Both engines have 3 nodes and 6 shards of 3 replicas on one 32-core AMD EPYC machine. OpenSearch 3.9.0 has 2 GB heaps and its request cache off.
After 90 s of warm-up, each feature gets 200 requests, sent to the two engines by turns. A query is two neighbouring words from a document, and asks for 20 titles.
The figures are from one run of commit fe222b5 while other work kept the load average between 30 and 55, so compare within a row and not between rows.

```sh
bin/build verify -pl system-tests -am -Dtest=FeatureBenchmark -Dopensearch=http://127.0.0.1:9200
```

## Short documents

155,900 documents: 20 copies of each one under 3,000 characters in the sample of real text.

| feature | OpenSearch p50 | p95 | Quillstone p50 | p95 | ratio of p50 |
| --- | --- | --- | --- | --- | --- |
| `match` | 8.5 | 14.7 | 4.0 | 8.7 | 2.1 |
| `query_string`, AND | 8.4 | 15.9 | 4.3 | 11.4 | 2.0 |
| proximity | 9.1 | 15.4 | 4.9 | 12.3 | 1.9 |
| prefix | 9.9 | 16.9 | 6.4 | 13.8 | 1.5 |
| wildcard | 8.7 | 15.0 | 5.1 | 8.8 | 1.7 |
| `sort` by date | 10.3 | 16.9 | 4.2 | 8.9 | 2.4 |
| `search_after` | 11.5 | 19.4 | 4.9 | 10.6 | 2.4 |
| `highlight` | 10.7 | 18.2 | 6.2 | 13.3 | 1.7 |
| `track_total_hits` | 8.5 | 15.0 | 4.8 | 9.7 | 1.8 |
| `terms` facet | 9.3 | 15.9 | 5.8 | 12.2 | 1.6 |
| `date_histogram` | 9.9 | 15.9 | 6.2 | 11.6 | 1.6 |
| whole `_source` | 7.1 | 13.8 | 4.0 | 9.6 | 1.8 |
| `_count` | 4.7 | 9.0 | 2.9 | 7.2 | 1.6 |
| `_msearch` of 4 | 11.0 | 18.1 | 4.1 | 9.3 | 2.7 |
| `_mget` of 10 | 3.2 | 9.2 | 2.5 | 8.8 | 1.3 |

## Long filings

4,632 documents: 6 copies of each one of 20,000 characters or more.

| feature | OpenSearch p50 | p95 | Quillstone p50 | p95 | ratio of p50 |
| --- | --- | --- | --- | --- | --- |
| `match` | 7.6 | 15.0 | 3.7 | 6.0 | 2.1 |
| `query_string`, AND | 7.3 | 14.0 | 3.9 | 5.9 | 1.9 |
| proximity | 4.8 | 7.2 | 3.6 | 4.6 | 1.3 |
| prefix | 7.7 | 14.8 | 5.0 | 8.2 | 1.5 |
| wildcard | 13.5 | 22.0 | 4.2 | 9.4 | 3.2 |
| `sort` by date | 8.5 | 21.1 | 3.6 | 7.8 | 2.4 |
| `search_after` | 14.4 | 24.1 | 3.6 | 9.4 | 3.9 |
| `highlight` | 55.7 | 156.8 | 16.3 | 38.6 | 3.4 |
| `track_total_hits` | 7.1 | 13.2 | 4.2 | 5.2 | 1.7 |
| `terms` facet | 7.3 | 12.0 | 4.4 | 5.3 | 1.7 |
| `date_histogram` | 7.2 | 11.6 | 4.6 | 5.7 | 1.6 |
| whole `_source` | 10.2 | 16.1 | 8.8 | 15.5 | 1.2 |
| `_count` | 5.3 | 12.1 | 3.1 | 7.0 | 1.7 |
| `_msearch` of 4 | 20.6 | 37.6 | 5.1 | 10.9 | 4.0 |
| `_mget` of 10 | 5.3 | 8.8 | 5.5 | 8.9 | 1.0 |

To highlight them, twenty hits of 5 MB each must still be unpacked and parsed, and may not meet the default deadline. Give such searches a longer `timeout` or a smaller `size`.

## The HTTP layer alone

A filtered `multi_match` with 20 titles costs 26 to 35 µs of CPU from the request's bytes to the response's, system calls included (four rounds of 100,000, after one to warm up).

```sh
bin/build test -pl http -am -Dtest=ServerBenchmark -DenableAssertions=false
```
