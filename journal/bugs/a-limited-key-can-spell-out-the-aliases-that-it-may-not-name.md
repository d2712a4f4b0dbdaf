# A limited key can spell out the aliases that it may not name

**Found by** a tester, a model. Its case is `a-limited-key-can-spell-out-the-aliases-that-it-may-not-name`.

**How it showed.** Counts of `prefix` on `_index` spelled out another alias, letter by letter.

**Cause.** The parser was given every alias of the index, whoever asked.

**Fix.** It is given those that the caller may use.

**Test.** `SecurityTest.aKeyThatIsLimitedToAFilteredAliasSeesNothingElse`

**Cost.** None.
