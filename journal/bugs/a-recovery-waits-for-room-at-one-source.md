# A recovery waited for room at one source, though another would have ended it

Case: `a-large-put-that-got-500-keeps-restarted-replicas-from-recovering`, by the core tester, a model.

**How it showed.** A put of 12 MB fitted only one of three disks, and got 500. The other two nodes were restarted, and both stayed at "copying from n1".
Health was red and takedowns got 503, though all three were up and had every acknowledged write.
The fixer, a model, saw the same on two disks of 40 GB that another program filled while small puts were under way.

**Cause.** A recovery copies the whole state of its source, with puts that were never acknowledged. It left a source only when a question went unanswered, and a wait for room asks none.

**Fix.** Once nothing has fitted for two searches for removals, about 4 s, `Copying` greets the other sources. If one answers, it leaves this source for the round, as it does a silent one.
For that source the wait then doubles, up to about 32 s. A copy that was left counts for nothing, so witnesses and marks are judged as before.

- It leaves only after whole searches, so takedowns still reach a full replica, however long a search takes.
- It stays while no other source answers. A dead one would keep it from the removals of the live one for up to 24 s a round.
- `Overdraft` remembers its refusals by source. What did not fit from one may fit from another.

**Cost.** A recovery that fits from no source takes turns between them, and each turn fetches a batch and reads heads again. So may one that waits over 4 s for a trim of its log. No format or message changed.

**What remains.** A recovery still needs room for all that one witness holds of a group's shards. If every witness has a put that does not fit, it waits for more disk or for a delete.
A move keeps its source while it waits for room, since the members serve meanwhile.

**Tests.** In `OtherSourceTest`, `twoRestartedReplicasDoWithoutAPutThatNeitherHadRoomFor` and `oneRestartedReplicaDoesWithoutItToo` failed first. The other two guard the fix.
The one for an acknowledged put at first expected that no shard would serve. That was wrong: the mark holds back only the put's shard, and the others now recover.
