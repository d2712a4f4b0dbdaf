# The young table's test can end its own shortage of memory

**Found by** one whole run of the tests. `YoungTableTest.hitsStayRightWhileShardsMoveAndMemoryComesAndGoes` waited a minute for a table to give its memory back.

**Cause, by reading.** The test took the pool past its budget once, by half of what was lent. If a table was just being replaced, two were lent, and closing the older brought the pool back within its budget. The newer then rightly stayed. That is unconfirmed: 25 further runs all had one table, and passed.

**Fix.** The test now keeps the pool that far past its budget while it waits. Its demand, its minute and its seed are unchanged, and a loan that leaks still fails it. The product is unchanged.
A second reader, a model, found it as strict. A rare leak would have looked the same, so a repeat is a bug of the product.
