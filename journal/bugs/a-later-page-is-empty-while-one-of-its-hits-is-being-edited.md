# A later page had no hits while one of its documents was being edited

Case: `a-later-page-is-empty-while-one-of-its-hits-is-being-edited`. Found by the tester of the fixes to searches, a model.

**How it showed.** Shard searches took 15 ms, and one client kept editing a document of page two. Half of the
searches for that page were partial, with no hits, after 0.3 s of a 10 s timeout. f9b1651 answered them all.
With no delay on the shards it did not show.

**Cause.** The fix for `a-later-page-of-ten-hits-is-refused-as-100-mib-of-text`. A later page reads its text in
a second round, which a changed hit spoils. Its backup took the same two rounds, and gave up after eight tries.

**Fix.** From the third backup on, the search is also ranked with its text, in one round that no write can spoil.
If that is refused for its size, the refusal is dropped and the other backups go on.

**Cost.** Such a search reads the text of the hits that it skips, as every later page did in f9b1651.

**Still open.** A page with a hit that keeps changing, behind over 100 MiB of text, can still be partial, though a sound cluster promises complete answers. f9b1651 refused it.
`ExactAnswersTest.soIsOneBehindMoreTextThanASearchMayCarry` shows it, and is marked `@KnownBug`.

**Test.** `ExactAnswersTest.aLaterPageIsCompleteThoughOneOfItsHitsKeepsChanging`, which failed before the fix.
