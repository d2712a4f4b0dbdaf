# A rollover lets a takedown destroy an unrelated document

**Found by** a tester, a model. Case: `a-rollover-of-0-6-now-lets-a-takedown-destroy-an-unrelated-document`.

**How it showed.** After a rollover between indices that each number their documents anew, a takedown in one erased the other's document. No release had this.

**Cause.** The first fix of [the replay after a rollover](a-replay-through-an-alias-revives-a-takedown-after-a-rollover.md) joined the two. Its check always passes, since the new index is empty.

**Fix.** A rollover joins nothing again, and puts through the alias look for takedowns.

**Test.** `MovedAliasesTest.aRolloverJoinsNothing`.

**Cost.** That of the other fix.
