# An alias moves to the target of a reindex that was refused early

**Found by** a tester, a model. Case: `an-alias-moves-to-the-target-of-a-reindex-that-was-refused-early`.

**How it showed.** A reindex got 400 for a parameter, a timeout, a closed index or a clash of takedowns. The swap and the deletion that followed got 200.

**Cause.** Only one step of the request recorded its refusals, and a clash withdrew the record.

**Fix.** Every failure before the reindex's own announcement is recorded from the names alone (`NamedSides`), even from faulty JSON. If the source or the target does not exist, the other side is recorded.

**Test.** `MovedAliasesTest.noSwapFollowsAReindexThatWasMistyped`, and the two after it.

**Cost.** A refusal takes a read and a command at the controllers. One that got 401, 403, 413, or a 429 or 503 before its handler, still leaves no record.
