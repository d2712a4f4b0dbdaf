# A dynamic index in the list lets a misspelled field delete from a strict one

**Found by** an outside tester, a model (case `a-dynamic-index-in-the-list-lets-a-misspelled-field-delete-from-a-strict-one`). A `must_not` on a mistyped field deleted all 50 documents of a strict index, once an empty dynamic one shared its pattern.

**Cause.** A query that any one index could parse counted as checked, and a dynamic index parses every name.

**Fix.** A job reads its query for each index by that index's own rule. So it is also refused where a strict index lacks a field that another has, and the error names the index.

**Test.** `OvertakenJobsTest.aDynamicIndexDoesNotExcuseAFieldThatAStrictOneLacks`.
