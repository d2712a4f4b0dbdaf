package quillstone.index.unpacked;

import static quillstone.index.segment.ListPostings.entryOf;

import com.carrotsearch.hppc.IntArrayList;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/** Writes the lists of one field's words, and the two ways to find them. */
final class FieldUnpacker {
  private final FieldIndex packed;
  private final int documents;
  private final IntAllocator allocator;
  private final Runnable poll;
  private final ListAids aids;
  private final PostingBatch batch = new PostingBatch(new int[PostingBatch.LENGTH]);
  private final int[] entries;

  FieldUnpacker(FieldIndex packed, int documents, IntAllocator allocator, Runnable poll) {
    this.packed = packed;
    this.documents = documents;
    this.allocator = allocator;
    this.poll = poll;
    aids = new ListAids(allocator, documents);
    entries = new int[documents];
  }

  /**
   * Unpacks the field.
   *
   * @param slots gets the slot of each word that is to have pairs, in order
   */
  UnpackedField unpack(IntArrayList slots) {
    int count = 0;
    long postings = 0;
    for (TermCursor terms = packed.sortedTerms(); terms.next(); count++) {
      poll.run();
      postings += terms.postings().size();
    }
    var words = WordTable.allocate(allocator, count);
    var order = WordOrder.allocate(allocator, count);
    int list = allocator.allocate(postings);
    TermCursor terms = packed.sortedTerms();
    for (int ordinal = 0; terms.next(); ordinal++) {
      poll.run();
      var word = new HashedTerm(terms.term());
      Postings own = terms.postings();
      read(own);
      allocator.memory.copyFrom(entries, 0, own.size(), list);
      order.set(ordinal, word, list, own.size());
      if (word.isShort()) {
        int ownAids = own.size() > ListAids.MAX_UNAIDED ? aids.write(entries, own.size()) : 0;
        int slot = words.add(word, entryOf(own.size(), own.maxImpact()), list, ownAids);
        if (PairUnpacker.isPaired(word, own, documents)) {
          slots.add(slot);
        }
      }
      list += own.size();
    }
    return new UnpackedField(packed, documents, words, order);
  }

  private void read(Postings postings) {
    for (int next = 0, size = 0; next < documents; ) {
      batch.size = 0;
      next = postings.read(next, documents, ImpactScale.MIN, batch);
      for (int i = 0; i < batch.size; i++) {
        entries[size++] = entryOf(batch.docs[i], batch.impacts[i]);
      }
    }
  }
}
