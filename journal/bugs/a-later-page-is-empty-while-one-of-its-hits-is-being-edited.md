# A later page had no hits while one of its documents was being edited

Case: `a-later-page-is-empty-while-one-of-its-hits-is-being-edited`. Found by the tester of the fixes to searches, a model.

**How it showed.** Shard searches took 15 ms, and one client kept editing a document of page two. Half of the
searches for that page were partial, with no hits, after 0.3 s of a 10 s timeout. f9b1651 answered them all.
With no delay on the shards it did not show.

**Cause.** The fix for `a-later-page-of-ten-hits-is-refused-as-100-mib-of-text`. A later page reads its text in
a second round, which a changed hit spoils. Its backup took the same two rounds, and gave up after eight tries.

**First fix.** From the third backup on, the search was also ranked with all its text, in one round that no write can spoil.
That read the text of the skipped hits, and left a page partial if those had over 100 MiB.

**Fix.** A second round that is spoilt knows which hits changed. The next ranking names them (`Fetch.alsoIds`), and they get their
text with it. So a hit that keeps changing costs one more try, and no skipped text is read.

**Tests.** `ExactAnswersTest.aLaterPageIsCompleteThoughOneOfItsHitsKeepsChanging` and `soIsOneBehindMoreTextThanASearchMayCarry`.
