# A slow abandoned put replaces a put of its first second

**Found by** an outside reviewer, a model. `6880e6d3` refused a put with 10 s of gaps. `5c2822c0` stored it over a put made just after its head, and `HangUpTest` tried no rival before 1.5 s.

**Cause.** [`SlowPuts`](a-clients-own-gaps-get-its-put-a-429.md) guessed that a document read within 1 s of the start was older than the request. A put that was slow and never silent followed whatever it read, even a delete. One whose early read had failed had no condition at all.

**Fix.** The put replaces only a version that is known to be older than itself.

| rule | verdict |
| --- | --- |
| Read at the head | It only shrinks the guess, and costs many quick puts a read. |
| Follow only what an earlier try has seen | Safe, but every upload of 2 s that replaces a document would be refused once. |
| Time the replicas' logical clocks | It rests on majorities meeting, which a move of the shard breaks. |
| **Ask a replica for how long it has had the version** | Chosen. One holder's word is enough, and it compares durations, never times of day. |

`LatestChanges` keeps a time beside each slot's position, for 512 KB. Shared slots, a restart, an import and a replica of an earlier release can only make a version seem newer. The put then gets 429, and its next try at that node is stored.
To outlast the limit on silence, a document must be 25 s older than the request, since a cut may have held up the head too. A head that is held up for longer remains among what no server can detect.

**Test.** `HangUpTest.aPutWithGapsUndoesNoWriteHoweverEarly` and `aSlowPutUndoesNothingThatWasWrittenWhileItCame` try puts and deletes from the head on, and the first from 9 s before it. `aSlowPutWhoseFirstReadFailedUndoesNothingEither`, and `VersionAgeTest`.
