# Removing aliases by a pattern removed the excluded one too

Found by an outside tester, a model, on 5c2822c0. Its case is `removing-aliases-by-pattern-removes-the-excluded-one-too`.

**How it showed.** `DELETE /r1/_alias/r*,-rkeep` removed `rkeep`.

**Cause.** Lists of aliases were matched in three places, none of which knew exclusions.

**Fix.** They are all read by `NameList`. See [one resolver for lists of names](../lists-of-names.md).

**Test.** `NamedIndicesTest.aListOfAliasesHasExclusionsToo`.
