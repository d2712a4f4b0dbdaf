package quillstone.index.unpacked;

import static quillstone.index.segment.ListPostings.docOf;
import static quillstone.index.segment.ListPostings.entryOf;
import static quillstone.index.segment.ListPostings.impactOf;

import java.util.function.LongConsumer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.Prefetcher;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;

/** A text or keyword field. What it has not unpacked, it leaves to the segment's own. */
final class UnpackedField implements FieldIndex {
  final FieldIndex packed;
  final IntMemory memory;
  final int documents;
  private final WordTable words;
  private final WordOrder order;

  UnpackedField(FieldIndex packed, int documents, WordTable words, WordOrder order) {
    this.packed = packed;
    this.documents = documents;
    this.words = words;
    this.order = order;
    memory = words.memory();
  }

  @Override
  public @Nullable Postings postings(BytesRef term) {
    return postings(new HashedTerm(term));
  }

  @Override
  public @Nullable Postings postings(HashedTerm term) {
    if (!term.isShort()) {
      return packed.postings(term);
    }
    int slot = words.slotOf(term);
    int summary = memory.get(slot + WordTable.SUMMARY);
    return summary == 0
        ? null
        : UnpackedPostings.open(
            this,
            term,
            summary,
            memory.get(slot + WordTable.LIST),
            memory.get(slot + WordTable.AIDS));
  }

  @Override
  public void prefetch(HashedTerm[] terms, int count, int step, Prefetcher prefetcher) {
    for (int i = 0; i < count && step == 0; i++) {
      prefetcher.add(memory.bytes(), IntMemory.bytesOf(words.home(terms[i])));
    }
  }

  @Override
  public boolean hasPairs(HashedTerm first, HashedTerm second) {
    return (followersOf(first) != 0 && followersOf(second) != 0) || packed.hasPairs(first, second);
  }

  @Override
  public @Nullable Postings pair(HashedTerm first, HashedTerm second) {
    int table = followersOf(first);
    if (table == 0 || followersOf(second) == 0) {
      return packed.pair(first, second);
    }
    int follower = memory.get(words.slotOf(second) + WordTable.LIST);
    int place = FollowerTable.slotOf(memory, table, follower) + FollowerTable.POSTINGS;
    int held = memory.get(place);
    if (held >= 0) {
      return held == 0
          ? null
          : UnpackedPostings.open(this, null, entryOf(1, impactOf(held)), place, 0);
    }
    int header = -held;
    int summary = memory.get(header);
    int list = header + FollowerTable.headerInts(docOf(summary));
    return UnpackedPostings.open(this, null, summary, list, memory.get(list - 1));
  }

  @Override
  public boolean joinsPrefix(BytesRef prefix) {
    return WordOrder.canFind(prefix);
  }

  @Override
  public long addHolders(BytesRef prefix, DocWindow set, LongConsumer poll) {
    return order.addHolders(prefix, set, poll);
  }

  @Override
  public TermCursor terms(BytesRef from, @Nullable BytesRef to) {
    return packed.terms(from, to);
  }

  @Override
  public TermCursor sortedTerms() {
    return packed.sortedTerms();
  }

  @Override
  public int length(int doc) {
    return packed.length(doc);
  }

  @Override
  public DocWindow withValue() {
    return packed.withValue();
  }

  @Override
  public int norm(int doc) {
    return packed.norm(doc);
  }

  @Override
  public void retainNorm(DocWindow window, int norm) {
    packed.retainNorm(window, norm);
  }

  @Override
  public ImpactScale impactScale() {
    return packed.impactScale();
  }

  @Override
  public Column column() {
    return packed.column();
  }

  private int followersOf(HashedTerm word) {
    return word.isShort() ? memory.get(words.slotOf(word) + WordTable.FOLLOWERS) : 0;
  }
}
