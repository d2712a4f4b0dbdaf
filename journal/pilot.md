# Guess a floor from a twentieth of the shards

On 300 one-core machines a leaf spent about 90 µs on each query, messages included, though its ten shards
held only 10,000 documents. With 1,000 machines every node serves a third of all queries, so 25,000 a
second leave it 120 µs for each. And of the hits that it finds, reads titles for and sends, nearly all lose.

[guessing-hits.md](guessing-hits.md) had rejected a floor, since on six nodes a perfect one saved 6 to 10%.
That holds where a node's own 20th best is close to the collection's. On a leaf of three shards it is not.

| option | result |
| --- | --- |
| Short lists alone | A leaf of three shards takes 20 µs and returns 2.6 hits. |
| A floor from an earlier answer | Not built. It helps only repeats, and the *unique* mix has none. |
| A floor from each term's best scores | Not built. It says little about an AND, a phrase or a filter. |
| Rank a twentieth of the shards first | Kept. 13 µs and 0.25 hits, for one more round trip and 5% more shard searches. |

Those figures are from one process, with no network. We did not time a real cluster with the pilot and without.

The sample is unlikely to hold 8 of the top 20, so its 8th best score is almost always below the
collection's 20th. The coordinator checks that 20 hits reach the floor, and ranks again if not. So the
sample needs no completeness and no hedges, and is waited for only 35 ms.

It is a run of neighbouring shards, because those share nodes and relays. A random twentieth would
touch most leaves, and cost nearly the messages of a full round.

**What went wrong.** Pilots are quick, and at first counted in the coordinator's measure of how long a
round takes, which hid queues from admission. And a floor that was too high, together with a shard
that could not be reached, was noticed only at the deadline: the answer was partial and empty.
