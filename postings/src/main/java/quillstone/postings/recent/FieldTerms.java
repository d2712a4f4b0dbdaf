package quillstone.postings.recent;

import org.apache.lucene.index.Terms;

/** What Lucene asks of a text or keyword field, apart from its terms. */
abstract class FieldTerms extends Terms {
  private final RecentField totals;
  private final boolean text;

  FieldTerms(RecentSnapshot snapshot, int field) {
    totals = snapshot.field(field);
    text = snapshot.fields().isText(field);
  }

  @Override
  public final long getSumTotalTermFreq() {
    return totals.tokens();
  }

  @Override
  public final long getSumDocFreq() {
    return totals.postings();
  }

  @Override
  public final int getDocCount() {
    return totals.documents();
  }

  @Override
  public final boolean hasFreqs() {
    return text;
  }

  @Override
  public final boolean hasPositions() {
    return text;
  }

  @Override
  public final boolean hasOffsets() {
    return false;
  }

  @Override
  public final boolean hasPayloads() {
    return false;
  }
}
