# The two `folded` parts do not fold terms, prefixes or wildcards

**Open. Found by** an outside tester, a model. Its case is `the-two-folded-parts-do-not-fold-terms-prefixes-or-wildcards`. No fix has been tried.

**How it shows.** With an analyzer built of both parts, as in the manual, the `term` `Miranda` finds nothing. The analyzer `folded` finds it.

**Cause, as read.** `Analyzers.exactForm` folds for the built-in analyzer alone, never for a chain.

**Test.** `OpenBugsTest.theTwoFoldedPartsFoldATerm`, which is expected to fail.
