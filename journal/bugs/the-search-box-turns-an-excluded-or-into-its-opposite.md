# The search box turns an excluded `OR` into its opposite

**Found by** a tester, a model. Its case is `the-search-box-turns-an-excluded-or-into-its-opposite`.

**How it showed.** `Portland -OR harbour` was read as `Portland OR -harbour`, and a job by it removed every document.

**Cause.** The order of the operators between two operands was ignored.

**Fix.** An `OR` or `AND` right after a minus or `NOT` is its operand.

**Test.** `SearchBoxTest.anOperandIsWholeWithItsSigns` and `DroppedClausesTest`.

**Cost.** `a NOT AND b` used to exclude `b`, so a job, filter or saved search with it is refused.
