# A limited key's job ignored an exclusion of aliases that it may not name

Found by the tester of the new resolver, a model. Its case is `a-limited-keys-job-ignores-an-exclusion-of-aliases-that-it-may-not-name`.

**How it showed.** With a key that was limited to the indices, a job emptied the one behind an excluded alias.

**Cause.** To hide other aliases from a key, exclusions ignored them.

**Fix.** A change honours every exclusion. So a key that may write can tell whether one of its indices has an alias that fits a pattern.

**Test.** `IndexNamesTest.aChangeHonoursAnExclusionOfAliasesThatItsKeyLacks`.
