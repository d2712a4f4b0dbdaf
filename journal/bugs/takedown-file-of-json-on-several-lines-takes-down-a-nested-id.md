# `takedown --file` of JSON on several lines takes down a nested id

**Found by** an outside tester, a model. An order named one filing, and its replacement on a line of its own. The command left the first and took down the second. Case: `takedown-file-of-json-on-several-lines-takes-down-a-nested-id`.

**Cause.** `IdList` judged each line alone.

**Fix.** It refuses every line of a value that spans lines, by the same `JsonLines` as [`load`](load-of-json-on-several-lines-overwrites-documents-with-nested-objects.md).

**Test.** `IdListTest.norDoesAnObjectOrANumberThatIsNestedInIt`.
