# Two seeds of the simulation failed

**Found by** 20,000 fresh seeds of each of five scales, and 10,000 of `COLLECTIONS`, from 8,000,000, at `15d7ad10`.

## `OVERRIDE` 8009849: an empty disk served as a witness

It showed only as shards that waited for another override, and we first took it to break no promise of safety. That was wrong: a scripted form serves a document whose takedown was acknowledged.

**Cause.** A wiped node starts, and its seat becomes incomplete. `accept-loss` drops that entry. At its next start the node calls its empty shards intact, and so vouches for a peer.

**Fix.** After an accepted loss, `NodeSeats.perhapsBlank` believes a seat only if the node's log bears it out. The trial patch looked only for a log of a later boot than the seat's. A lost entry can also blank a seat within one boot, for damage or a move, so a seat that is said to serve needs the log's record of its recovery too. A sound node that crashed before it recovered, in the lost time, now copies its shards again.

**Test.** `FoundBySimulationTest.anEmptyDiskIsNoWitnessThoughAnAcceptedLossDroppedItsStart`.

## `ERASURE` 8012366: a false alarm

A flipped bit turned `{"n":26,…}` in a log into `{"n":22,…}`, which was exactly the text of a refused put that the oracle sought. A source's number now ends in a check digit. `FilingTest` flips every bit of 2,000 sources.
