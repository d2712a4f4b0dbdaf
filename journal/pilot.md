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

## Short lists in its place, up to 15 leaves

On 27 machines of 8 cores, which are 9 leaves, the pilot was 16 to 28 ms of every query. It is a serial round, with its own messages, proofs and queues.
But with 9 leaves a leaf's own 9th hit is already the archive's 81st, which is above the pilot's floor. It only gets there more slowly.

Mean µs of CPU for *unique* queries with titles, on a node of 1,000,000 documents in 111 shards, a fiftieth of them rewritten. One run of 10,000 or 15,000 queries for each column, with the rows by turns, on a busy machine.

| job | all 111 shards | 37 of them |
| --- | --- | --- |
| The top 20 | 246 | 182 |
| The same above a pilot's floor | 195 | 129 |
| The top 9 | 219 | 152 |
| The top 7 | 217 | 144 |
| The pilot itself, on 49 shards | 127 | 150 |

| search time for a query, calculated from those | 9 jobs of 111 shards | 27 of 37 |
| --- | --- | --- |
| No guess | 2,214 | 4,914 |
| A pilot | 1,882 | 3,633 |
| Lists of 9 | 1,971 | 4,104 |

So short lists cost 5 to 13% more search time than a pilot, less the pilot's messages, and save a round. They are the default up to 15 leaves, and `--pilot-leaves 6` brings the pilot back. From 3 to 5 leaves, which had no pilot, they are a plain gain.

On the 27 machines, in overload and on hosts that stole 14 to 20%, the two could not be told apart by goodput. Short lists were too short for 0.07% of 913,000 queries, and the pilot's floor too high for 0.15%.

The coordinator sends the ranking with a smaller limit, so leaves and the wire do not change. It need not even decode a list's last hit: a list can have left out a winner only if all of it has won.

| not built | why |
| --- | --- |
| A length for each job, by its own share | A node that is asked for two of its three copysets needs 8 where 9 are sent, so little is left to gain. |
| The first copyset's real ranking as the pilot | It saves the pilot's search, and keeps its round. |
| Send the floor after the ranking | A leaf with no queue has finished by then. |
| Guess from a leaf's first segments | They are sorted by date, so they are no fair sample. |

## The pilot's hits are kept

On the yardstick search time is the limit, and a round trip is 3 ms of 250. So the trade above was the wrong way round for a busy cluster. A replay of one node's jobs, by turns, gave the cost of first jobs against lists of 9:

| guess | cost |
| --- | --- |
| Lists of 6, 4 and 3, which would often be too short | 0.94, 0.885, 0.85 |
| The archive's 81st hit as the floor, which a ninth of the shards can guess | 0.81 |
| Its 45th, from about two ninths | 0.74 |
| Its 20th, which nothing can guess | 0.65 |

The old pilot lost much of that: its floor was the 160th hit, its shards were ranked twice, and it cut copysets into pieces. Now it asks whole leaves, for the real search, and the ranking asks only the shards that it left. By calculation a ninth, two ninths and a third all cost 0.81 to 0.83, so one leaf is asked, or as many as hold a twentieth.
It runs from three leaves while the beat is on. An idle cluster still takes short lists, and one round.

- **It must now wait for the marks,** since its hits are served. That costs a wide cluster about 4 ms. Running it beside the read, and keeping it if the marks had not changed, was not built: a mark can be set and cleared in between.
- **It adds a round,** so `BeatTest`'s limit rose by one leaf's time, from 15 to 18 ms.
- **Its slow shards need no hedge.** They are ranked with the rest, often within a job that goes anyway.
- **The tick no longer waits for pilots,** which took a class away. With pilots charged to the pace, the ranking waited 3.5 ms for its tick in simulation, so they are not.
- Where text is dear, as snippets are, a pilot is still thrown away, and is sent only from 16 leaves.
