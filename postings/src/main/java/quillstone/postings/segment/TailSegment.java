package quillstone.postings.segment;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.postings.recent.RecentSnapshot;
import quillstone.postings.row.Row;
import quillstone.postings.row.TermDictionary;

/**
 * The newest documents, searched straight from a growing index. It has no dense terms or
 * signatures, and works impacts out as it goes. That is cheap only because a tail is kept short.
 */
public final class TailSegment implements Segment {
  /** A longer list is not scanned for its greatest impact. */
  private static final int SHORT_LIST = 32;

  private final RecentSnapshot recent;
  private final Keys keys;
  private final Label[] labels;
  private final TailNumbers numbers;
  private final long bytesUsed;
  private final Totals totals;
  private final Impacts[] impacts;

  /**
   * @param others the totals of the node's other documents
   */
  public TailSegment(
      RecentSnapshot recent,
      Keys keys,
      Label[] labels,
      TailNumbers numbers,
      long bytesUsed,
      Totals others) {
    this.numbers = numbers;
    this.recent = recent;
    this.keys = keys;
    this.labels = labels;
    this.bytesUsed = bytesUsed;
    totals = Totals.none(recent.fields().size());
    for (int field = 0; field < recent.fields().size(); field++) {
      totals.documents()[field] = recent.documents(field);
      totals.tokens()[field] = recent.tokens(field);
    }
    impacts = Impacts.forFields(recent.fields().mapping(), totals, others);
  }

  @Override
  public int size() {
    return recent.size();
  }

  @Override
  public Label label(int document) {
    return labels[document];
  }

  @Override
  public Keys keys() {
    return keys;
  }

  @Override
  public Row read(int document, Row row) {
    return row.wrap(recent.row(document));
  }

  @Override
  public int termCount() {
    return recent.terms().size();
  }

  @Override
  public int readTerm(int term, BytesRef text) {
    recent.terms().textOf(term, text);
    return recent.terms().fieldOf(term);
  }

  @Override
  public Postings.@Nullable OfTerm find(Word word) {
    int term = recent.terms().find(word.field(), word.text(), word.hash());
    return term == TermDictionary.ABSENT ? null : new Holders(word.field(), term);
  }

  @Override
  public Postings phrasePart(int field, Postings.OfTerm[] words, int index) {
    return words[index];
  }

  @Override
  public Postings range(int field, long min, long max) {
    return numbers.between(field, min, max, size());
  }

  @Override
  public Impacts impacts(int field) {
    return impacts[field];
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public ShardMask mask(ShardSet shards) {
    return new ShardMask.Unordered(keys, size(), shards);
  }

  @Override
  public long bytesUsed() {
    return bytesUsed;
  }

  @Override
  public int touchWords(int[] hashes, int step, int[] notes) {
    int sum = 0;
    for (int hash : hashes) {
      sum += recent.touch(hash, step);
    }
    return sum;
  }

  @Override
  public int touchDocument(int document, int step) {
    return recent.row(document).length;
  }

  private final class Holders implements Postings.OfTerm {
    private final int field;
    private final int term;
    private final boolean text;
    private final RecentSnapshot.Holders holders;
    private int maxImpact;
    private int next;

    Holders(int field, int term) {
      this.field = field;
      this.term = term;
      text = recent.fields().isText(field);
      holders = recent.holders(term);
      maxImpact = holders.count() > SHORT_LIST ? Impacts.MAX : 0;
      for (int i = 0; i < holders.count() && maxImpact < Impacts.MAX; i++) {
        maxImpact = Math.max(maxImpact, impactAt(i));
      }
    }

    @Override
    public int term() {
      return term;
    }

    @Override
    public int countExcept(FixedBitSet dead) {
      int live = 0;
      for (int i = 0; i < holders.count(); i++) {
        live += dead.get(holders.document(i)) ? 0 : 1;
      }
      return live;
    }

    @Override
    public int cost() {
      return holders.count();
    }

    @Override
    public int maxImpact() {
      return maxImpact;
    }

    @Override
    public void rewind(int from) {
      next = from == 0 ? 0 : holders.seek(0, from);
    }

    @Override
    public boolean scan(int to, int minImpact, Batch batch) {
      batch.size = 0;
      for (; next < holders.count() && holders.document(next) < to; next++) {
        if (!batch.hasRoom()) {
          return true;
        }
        int impact = impactAt(next);
        if (impact >= minImpact) {
          batch.add(holders.document(next), impact);
        }
      }
      return false;
    }

    @Override
    public void probe(Batch batch, int[] found) {
      int at = 0;
      for (int i = 0; i < batch.size; i++) {
        at = holders.seek(at, batch.documents[i]);
        boolean here = at < holders.count() && holders.document(at) == batch.documents[i];
        found[i] = here ? impactAt(at) : 0;
      }
    }

    private int impactAt(int index) {
      if (!text) {
        return Impacts.MAX;
      }
      int length = SmallFloat.byte4ToInt(recent.norm(field, holders.document(index)));
      return impacts[field].of(holders.frequency(index), length);
    }
  }
}
