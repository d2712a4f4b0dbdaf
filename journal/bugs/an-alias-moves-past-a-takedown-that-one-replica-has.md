# An alias moved past a takedown that only one replica had

**Found by** a reviewer of the code, a model. It has no script.

**How it showed.** A takedown got 500 and reached one replica, whose searches hid the document. The alias then moved to a relative that served it, until a later sweep.

**Cause.** The sweep before a move lists one replica of each shard.

**Fix.** The move first levels the replicas of each member, for up to 2 s. One that is out of reach is not waited for, since one dead node would then stop every move.

**Test.** `AliasMoveTakedownsTest.aTakedownThatOneReplicaAloneHasIsFinishedFirst`.
