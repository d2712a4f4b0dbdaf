# The wide workload

The [first workload](standard-workload.md) was kind. It had few ties, and every query was a `multi_match` for titles alone, so it never left the fast ranker. b975c48 held about 14,000 queries a second on it. On the wide one, with the same million documents and 1,000 shards on 32 cores, it was full at about 700 (*busy*, closed loop). It met 99.9% at no rate that was held for 15 s, from 318 down to 37: 0.1 to 0.2% of answers were partial or refused at each. That is one run, on a host with other tenants.

## What was chosen

| choice | the other option | why not that |
| --- | --- | --- |
| The audit works out what a query string means from the query's own structure, by OpenSearch's rules. | Call the server's parser. | A parser's bug would then be invisible. Tests hold this meaning against Lucene's parsers. |
| Totals and facets under load are bounded by the writes that overlap the query. | Audit them only at rest. | A count from a stale replica, or a reply merged twice, happens only under load. |
| The overlap ends with the count of writes begun when the answer came. | Take all writes until the audit. | Up to 10 s of writes would count as uncertain, several percent of a million documents. |
| Snippets are held against the text only in the audit. | In every answer. | That needs 20 bodies for each answer, at about 4 µs each, twice the rest of the checks. |
| Newest first sorts by date alone. | By date and `_id`. | OpenSearch would pay for ids in memory, which its users avoid. Ours breaks ties by id anyway. |
| *pages* repeats no query. | Build it on *busy*. | A cache of answers would hide the cost of a page. |
| Short trials, then one hold of 60 s. | 60 s for every rate. | A search takes five to eight steps. Trials flatter: in all three searches that we watched, the rate that passed 4 s failed 15 s. |
| The narrow corpus and mixes stay, pinned by the old checksum. | Drop them. | Earlier figures could not be repeated. |

Drawing a query and writing its request takes 8.5 µs, as it did, and 19 µs for a lawyer's.

## Wrong guesses

- **One part in 100,000 covers float rounding.** Three of 1,500 right answers failed the audit on 60,000 documents. Lucene computes `w - w / (1 + x)`, so for a loose proximity match, or one word in a very long document, the error is a share of the weight and not of the score: 0.0040216 against 0.0040224. The allowance now includes that.
- **`a b -c` excludes c.** In `simple_query_string` with the default OR it matches nearly everything, and each `-c` adds 1 to the score. Users type it, so the workload keeps it.
- **The canned server can replay a stock of answers.** Writes aim at top hits, so the driver deleted them, and rightly called the answers stale.

## Limits

Lawyers' queries are drawn from one document, so their alternatives are neighbours in a text and not synonyms. The opinions have one source and one kind, so only dates filter them. With several drivers, exactness is audited only at rest.
