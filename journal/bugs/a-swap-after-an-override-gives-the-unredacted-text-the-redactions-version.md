# A swap after an override gives the unredacted text the redaction's version

**Found by** a tester, a model. Its case has the same name, and `a-swap-gives-an-old-text-the-version-of-a-failed-write-that-the-reindex-copied` needs no override.

**How it showed.** An override lost version 2 in the source after a reindex had copied it. The swap stored the text of version 1 as version 2, so the feed got 409 for its redaction.

**Cause.** `Comparison` guarded a higher number in the target only if a client had written it there.

**Fix.** It guards one that was copied too, in a swap and in a repeated reindex. The refusal says to write the id with a version as high.

**Test.** `StoredAgainTest.anOldTextDoesNotGetTheNumberOfAVersionThatTheSourceHasLost`, and the one after it.

**Open, caused by this fix.** [A needless refusal](a-swap-after-two-external-reindexes-and-a-delete-is-refused.md).
