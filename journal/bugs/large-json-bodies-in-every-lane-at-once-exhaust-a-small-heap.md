# Large JSON bodies in every lane at once exhausted a small heap

**Found by** the tester of the HTTP fixes, a model. A node with a heap of 512 MB took bulks and puts that filled their lanes, and searches, `_mget`s, takedowns and settings whose 2 MB bodies held an array of 690,000 empty objects. It ran out of heap in two runs of three. With ordinary bodies of about that load it lived, and so did f9b1651 in one run with the arrays, where such bodies waited behind the bulks.

**Cause.** A lane's room counts a body's bytes, but its JSON tree can take 30 times as much. What bounded the trees was the number of workers, and each lane now has its own.

**Fix.** `TreeBudget` lets bodies of over 128 KiB be parsed, over all lanes, only up to an eighth of the room of bulks at once. That is two of the largest at 512 MB.

**Cost.** On a small heap such a body may wait for another lane's to be parsed. A search still gets its 429 at its deadline. The action lines of bulks are trees too, and are still bounded only by the workers.

**Test.** `LanesTest.longJsonBodiesOfDifferentLanesAreNotAllTreesAtOnce`. The route with which that class blocks workers now has the body limit of a put, since its long bodies stand for documents.
