# Two seeds of the simulation fail

**Open. Found by** 20,000 fresh seeds of each of five scales, and 10,000 of `COLLECTIONS`, from 8,000,000, after the last fix. Neither has been shown on real nodes, no fix has been tried, and there is no test but the seed.

| at `15d7ad10` | what it reports | what is known |
| --- | --- | --- |
| `simulate --scale ERASURE --trace 8012366` | `ERASED_MEANS_GONE`: a node has the text of a document whose receipt says `erased`. | It fails at `dac385fe` too. Bits had been flipped on that node's disk, and the oracle looks for bytes, so it may be a false alarm. The one such match that we checked does not fit the times. |
| `simulate --scale OVERRIDE --trace 8009849` | `PROGRESS_AFTER_HEALING`: three shards wait for another override. | No promise of safety broke. It was not traced. |
