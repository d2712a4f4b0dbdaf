# Finishing a takedown that has reached only part of its lineage

A takedown is one write in each index of its lineage, and nothing makes them atomic. A timeout or a dead coordinator left it in the first index alone. That index then gave a receipt, a 404 and a 410, and a swap served the document again: 33 of 90 with short timeouts, and some 300 of 8,000 after one kill. Only erasure finished such a takedown, up to half an hour later.

Two things were needed: no answer may vouch for it, and somebody must finish it soon. An index that is alone in its lineage was to pay nothing.

## Answers

`LineageDocuments` sees every outcome, so it spreads any takedown that one shows, as a `GET` already settles what it reads on the third replica. If another member does not answer, the outcome becomes a 503. A page of the exported list comes from one replica, so its takedowns are sent again before it is signed.

That alone would have made every 404 of a taken-down id, and every export, depend on all members. So a coordinator skips the takedowns that it knows to be finished: those that say `erased` in a settled lineage, and those that its own sweeps have had acknowledged.

## Who finishes it

Only the last option was built.

| option | verdict |
| --- | --- |
| The coordinator retries in memory | It may be dead. |
| Record an intent with the controllers first | Takedowns go on while the controllers have no majority, and would not any more. |
| Sweep when a coordinator dies or gives a 500 | A write that got a 500 may land after the sweep. A coordinator that is cut off from only one index is not dead. |
| A third state in the receipt, "everywhere" | One more write in each member for each takedown, and earlier releases read any raised version as `erased`. |
| Replicas report each takedown that they store | Exact, but a new protocol, and it still needs a sweep after restarts. |
| Every coordinator sweeps the unerased takedowns | Chosen. No new stored state, no election, and no failure detector. |

A store already lists its unerased takedowns from a table of their own, so a sweep costs about an hour's takedowns and not the years'. Each coordinator sends each of them once more for each member, and remembers up to a million by a 64-bit hash. Forgetting one only repeats the write.

Coordinators pause at random, so that together they sweep once a second. The pause grows with the work: 2 ms for a page, 30 µs for a listed takedown and 100 µs for one sent. These are budgets, not measurements. Pacing by elapsed time was rejected, since a shard that was down for ten seconds would have earned a long pause just as it came back.

A move of a name and the end of `_takedown_by_query` wait for a sweep of their own. The job needs it because what its predecessor took down in the named index no longer matches there.

## What it costs

- A lineage of several indices lists each of its shards about once a second, also when idle. With 100,000 unerased takedowns in two indices, that slows to every 6 s.
- While a member cannot be reached, a name does not move within the lineage, and a takedown that this coordinator has not swept gives 503 in place of its receipt, 404 or 410. So does the signed list. `receipts --incomplete` still saves the ids.

## What is left

A sweep lists one replica. It can miss a takedown that got a 500 and is on one other replica alone, until that has been copied. No receipt, 404 or 410 rests on such a one, and a later sweep finds it. Before an alias moves, the replicas in reach are levelled, so only one that is away can hide it. `ReceiptAmender` still completes what it meets, which covers a takedown that an override has lost.
