# Overlapping writes can both say `created`

**Fixed. Found by** [a reading of the manual](../warnings-reread.md) (Y6), by a model. The fixer of replication, a model, showed it on real nodes.

**How it shows.** Two plain puts of a new id are sent at once, and both get 201. Of two deletes, both get 200. What is stored is right, and the promises said not to rely on this. But a program that counts its documents by those answers counts too many.

**Cause.** The answer comes from the version round, and a rival may be stored between the two rounds.

**Why the replicas cannot simply say what they replaced.** The write with the higher stamp may be stored, and answered `created`, before the other arrives anywhere. The other then ranks below it, so it came first and created the document too. One of them must be made to wait or to start again, which is [a ballot](../conditional-writes.md).

**The first attempt.** Every plain put and delete was made a conditional write whose condition always holds. Three nodes shared three cores of a busy machine, for one run of each build:

| | as it is | with ballots |
| --- | --- | --- |
| Of 200 pairs of puts, both `created` | 191 | 0 |
| Of 200 pairs of deletes, both 200 | 187 | 0 |
| 960 puts of one id by 48 clients, twice: seconds | 1.6, 1.5 | 5.6, 5.5 |
| Of those, refused with 429 | 0, 0 | 23, 8 |
| A bulk of 10,000 new ids, twice: seconds | 1.1, 0.95 | 0.92, 0.81 |

So it is exact, and costs an uncontested load nothing that showed. 500 `SMALL` seeds passed. But it breaks more than it mends:

- A put that an update overtakes gets 500 on a healthy cluster, where it is acknowledged today. Three scripts of `BallotRulesTest` showed that. Four more failed, and were not studied.
- By reading, no plain write is taken while an override has left out a copy, since no condition can be checked then. One `OVERRIDE` seed of 100 failed to serve after healing.
- By reading, a coordinator that dies holds up its ids for a lease of 500 ms, which would delay a redaction.

It was taken out.

**Fix, and cost.** [Claims on what an id holds](../exact-existence.md).

**Tests.** `OverlappingWritesTest`, whose first two were marked `@KnownBug`, and `EXISTENCE_CHANGES_ONCE` in every seed.
