# Checking for the exact top 20 while writes stream in

Scores rest on statistics that may be 60 s old, so under writes there is no single right answer to compare with.

| option | verdict |
| --- | --- |
| Check only at rest, with fresh statistics | Strict, but it misses what only happens under load: batches, guessed floors, caches. Kept as the second check. |
| A fixed tolerance | Reasoned only: a rare word going from 2 to 3 documents moves a score by several percent, and a common word's hardly moves. Any one number is unsound or blind. |
| Bound the statistics from the ledger | Chosen. Every revision that a document may have had in the window gives a least and a most for each statistic. A missing document counts only if its lowest score beats the last hit's. |

The scorer shares only Lucene's rounding of lengths with the server. Tests hold it against a plain Lucene index, on generated and on real text.

## Ties

The first rule called two documents tied only if they held each query word equally often in both fields. With the 21st hit put in place of the 20th, it caught 148 of about 187 lies: when the title wins, the body's counts do not matter. The present rule asks whether the scores stay equal when each weight is nudged by a different amount. It catches over 98%.

## What it found in OpenSearch

With `dfs_query_then_fetch` on 100,000 documents in 3 shards, 999 of 1,000 answers agreed to one part in 100,000. In the other, one shard held none of the query's words in any title, and OpenSearch left that shard out of the field's document count (its explanation showed 66,801). Its statistics also count deleted documents, so runs do not audit it.

## Several drivers

Merging the drivers' histories by wall clock would judge every hit, but would raise false alarms whenever clocks differ. Each driver judges only its own documents instead, and asks for one in ten of them right after writing it.

## Under load with several drivers

An audit under load must know every write and when it was acknowledged. Each of several drivers knew only its own, so runs on many machines were never audited. Only the last option was built.

| option | against it |
| --- | --- |
| Merge the ledgers afterwards, by wall clock | The check would rest on the clocks' agreement, and the bounds would widen by their skew. |
| Treat other drivers' documents as unknown | The statistics could not be bounded, so no score could be checked. |
| One driver sends every write (`--one-writer`) | It needs the cores for them all, so it is off by default, and does not suit tenfold overload. |

Of n drivers, one then judges every document in its nth of the answers, where each judged an nth of the documents in all of its own. So a stale hit is as likely to be caught.
On 30 machines, at 12,000 queries and 290 writes a second, the writer took 0.98 cores and the other driver 0.75. It has not been tried at 6,000 writes a second.

Audits on a timetable wait until its end, but the ledger dropped history after four minutes, and then took a document for its loaded revision. We found that by reading. It now keeps all history while an audit is deferred.
