# A list of over 2 GiB could not be exported

Case: `receipts-cannot-export-a-list-of-over-2-gib`. Found by the operator tester, a model.

**How it showed.** `receipts` ran out of memory once the list passed 2 GiB, whatever its heap.

**Cause.** It gathered the list in one array, and read the earlier list whole.

**Fix.** The list goes to a nameless temporary file, and the earlier one is read line by line.

**Cost.** The list is written twice.

**The same elsewhere.** Both commands have since come to compare ids on disk (`IdDifference`). `restore --mapping` still had 16 bytes of heap for each taken-down id, and three times that while it sorted them. `IdSet` is now a table in a temporary file (`IdSetTest`). `takedown --file` held every line, and now keeps only a batch and the ids that fail (`EntryQueueTest`).

**Test.** `OperatorSlipsTest.aListOfTakedownsMayBeLargerThanTheCommandsHeap`.
