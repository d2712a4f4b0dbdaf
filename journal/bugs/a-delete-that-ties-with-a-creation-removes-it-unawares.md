# A delete that ties with a creation removes it unawares

**Fixed. Found by** a tester, a model, in one of 6,000 fresh `CONDITIONS` seeds (731001903).

**How it showed.** A creation was acknowledged, a delete removed the document and said `not_found`, and the next put said `created` again. It needs no fault.

**Cause.** A ballot raises its id's clock when it arrives, but its claim on the occupant is judged after the lookup. A delete with the same clock that was judged in between saw no claim. It changed nothing, so it went ahead with its low clock, and won the tie.

**Fix.** A replica also keeps the highest clock with which a write may have gone ahead, and a ballot must be above that when it is judged. That costs 512 KB a node, and another round after such a tie.

**Test.** `ClearancesTest`.
