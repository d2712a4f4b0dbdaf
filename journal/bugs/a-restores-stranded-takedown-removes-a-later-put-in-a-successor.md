# A restore's stranded takedown removes a later put in a successor

**Found by** a tester, a model. Case: `a-restores-stranded-takedown-removes-a-later-put-in-a-successor`.

**How it showed.** A restore with no relative died while one of its takedowns was on one replica. A successor took a put of that id, and lost it when the replica returned.

**Cause.** Such a restore has no stage, and a new index joined it unchecked.

**Fix.** A creation gets 503 while a member of its lineage writes a restore's takedowns with no stage. A staged restore holds nothing back.

**Test.** `ImpliedJoinsTest`.

**Cost.** The successor waits for the restore's takedowns, or for that index's deletion.
