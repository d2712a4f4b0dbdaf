# A bulk's delete through an alias is judged before the actions ahead of it

**Found by** a tester, a model. Case: `a-bulks-delete-through-an-alias-is-judged-before-the-actions-ahead-of-it`.

**How it showed.** A bulk that deleted an id in an earlier index and then through the alias got 400, and one that put it there first had its delete acknowledged.

**Cause.** All the checks ran before any item was sent.

**Fix.** Such an item waits for a later stage, with the later ones of its id (`BulkStages`).

**Test.** `MovedAliasesTest.aBulksWriteThroughTheAliasIsJudgedAfterTheActionsAheadOfIt`.

**Cost.** One more round. An id that changes its index over 16 times in one bulk gets 429 for the rest.
