package quillstone.postings.recent;

import quillstone.postings.row.Row;

/** One term's postings for Lucene. Positions are not stored: they are read off the row. */
final class RecentPostings extends PlainPostings {
  private final RecentSnapshot snapshot;
  private final int term;
  private final RecentSnapshot.Holders holders;
  private final Row row = new Row();
  private int index = -1;
  private int document = -1;
  private int position = -1;

  RecentPostings(RecentSnapshot snapshot, int term) {
    this.snapshot = snapshot;
    this.term = term;
    holders = snapshot.holders(term);
  }

  @Override
  public int docID() {
    return document;
  }

  @Override
  public int nextDoc() {
    return moveTo(index + 1);
  }

  @Override
  public int advance(int target) {
    int next = index + 1;
    boolean near = next >= holders.count() || holders.document(next) >= target;
    return moveTo(near ? next : holders.seek(next, target));
  }

  @Override
  public long cost() {
    return holders.count();
  }

  @Override
  public int freq() {
    return holders.frequency(index);
  }

  @Override
  public int nextPosition() {
    if (position < 0) {
      row.wrap(snapshot.row(document)).seek(snapshot.terms().fieldOf(term));
    }
    int token;
    do {
      token = row.nextToken();
      position += token < 0 ? -token : 1;
    } while (token != term);
    return position;
  }

  private int moveTo(int next) {
    index = next;
    position = -1;
    document = index < holders.count() ? holders.document(index) : NO_MORE_DOCS;
    return document;
  }
}
