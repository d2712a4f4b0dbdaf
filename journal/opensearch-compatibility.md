# Answering as OpenSearch does

Clients and one load driver must work on both engines, so the same request has to give the same hits and scores.

## Options

1. Parse requests with OpenSearch's own server library. Exact, but its query builders need a live shard's context, and it pins its own Lucene.
2. Write grammars for `query_string` and `simple_query_string`. Their precedence rules are odd enough that a copy would drift.
3. Use Lucene's two parsers for the structure, build the leaves ourselves, and test against a running OpenSearch.

Only the third was built. Every query then goes through `LuceneRewrite`, so that both of our rankers score one normal form.
A first version had its own simplifier (commit c380f0a); Lucene's rewrite made it redundant.

## What the comparison found

`OpenSearchComparisonTest` sends about 4,800 requests to OpenSearch 3.9 with one shard and to us with 16. Its first run showed 10 unexpected differences.

| difference | outcome |
| --- | --- |
| `minimum_should_match` on `estate gift "income tax"`: OpenSearch counts three clauses, and the parser of Lucene 10.6 gave two | Fixed. It was the only one that changed the hits. |
| `max_score` under a sort that starts with `_score` (2 requests) | Fixed |
| A `_source` path both included and excluded | Fixed: a 400 |
| Where a long sentence is cut into snippets (3 requests) | Kept |
| Empty objects in a filtered array; the shape of a 405; a 500 for `from` with `search_after` | Kept |

We had expected `term` on a keyword to score by BM25. OpenSearch 3.9 gives it a constant 1, and so do we.

## What generated requests found

A hand-written list tries options one at a time, and had missed a boost that `quote_field_suffix` lost. `RequestGenerator` combines them by seed.

| difference | outcome |
| --- | --- |
| A field listed twice: we multiplied its boosts. OpenSearch takes the last, and in a query string the last that is written out. | Fixed |
| `minimum_should_match` was ignored when a `query_string` was boosted as a whole, as with `fields: ["body^2"]`. It changed the hits. | Fixed |
| `*^2` was not lenient, as `*` is | Fixed |
| An interval of ten digits, such as 30 days in milliseconds, was refused | Fixed |
| A range of terms was not highlighted | Fixed |
| A word for a number or date is our 400, even in a clause that OpenSearch skips | Kept |
| OpenSearch cannot round up a week's date or `hh:mm a`; it takes some bounds of 30 February; it does not read `"12 "` as a long | Kept; the last two are no longer generated |

With those fixed, a new seed gave no other difference in 30,000 searches, of which both engines answered 26,171. The bug in `minimum_should_match` showed in at most 2 of 12,000 at first,
so rarer ones may remain. The first run's 1,519 differences were mostly false: OpenSearch had merged segments out of order, which reorders its ties.

Reading the date code found more. `strict_date_optional_time||epoch_second` read seconds as milliseconds, a pattern took 30 February for the 28th, and parts that Java could not
resolve were dropped. The rule now is that every part read must count, or the date is refused.

## What fuzzing and the limit tests found

- `simple_query_string` nests one level at each change of operator, with no parenthesis in sight: `a|b+` repeated 7,000 times overflowed the stack. Those signs are now counted before parsing.
- The JDK throws `ClassCastException` for some date patterns that start with `p`, which was a 500.
- `/metrics` was taken for the name of an index.

After the fixes, 40 seeds of `FuzzTest` gave no 5xx.

## One bad line in a bulk

A bad document fails only its item. For a broken action line we weighed skipping to the next line that looks like an action. But the skipped action's document
may itself look like one, such as `{"takedown": ...}`, so the whole request is refused with the line's number, and nothing is written.

## After the rule for sentences changed

At 059159c9, 3 of 4,819 listed requests and 24 of 10,000 generated ones differed. All were titles cut at another full stop, as in "Davis v. United States", where [we end no sentence](choosing-snippets.md).
The three are now marked as deliberate, and each has a twin that compares the whole marked title. A generated search whose title snippets have a full stop is cut at every full stop, and compared by the whole text of each piece that has a mark.

A model also read every option that the API takes without using it. None can change which documents an answer has, and the manual now lists them.
