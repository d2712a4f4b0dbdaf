# A versioned put said `updated` of a document that had been deleted (fixed)

**Found by** `CONDITIONS` seed 708019, as `EXISTENCE_CHANGES_ONCE`. No release has this code.

1. A put with an external version reads that the id is absent, and stalls.
2. A creation overtakes it, and so does a delete of that document.
3. The put arrives, and comes last by its number. The creation is its rival. The delete is none, since it left what the put had read.
4. So it leaves `created` to the creation, though it has created the document again.

**The fix.** A replica that cleared such a delete reports the write as displaced, even if it knows of no rival. The write then gets 500, unless a majority names no rival. `created` would be true here, but no replica need know of both the others, or of their order.

**Test.** `OvertakenWritesTest#aVersionedPutDoesNotSayUpdatedOnceItsRivalsDocumentIsDeleted` fails without the rule.
