package quillstone.postings;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import quillstone.model.document.Change;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.segment.Label;

/** Documents as a store would offer them. */
class StoredChanges implements StoredDocuments {
  private final List<Change> rows;
  private final IntPredicate live;

  StoredChanges(List<Change> rows, IntPredicate live) {
    this.rows = rows;
    this.live = live;
  }

  /** A few segments in which some documents also have a dead copy. */
  static List<StoredDocuments> of(List<Change> changes, RandomGenerator random) {
    List<Change> documents =
        changes.stream().sorted(Comparator.comparingInt(each -> each.key().shard())).toList();
    var stored = new ArrayList<StoredDocuments>();
    for (int from = 0, to; from < documents.size(); from = to) {
      to = random.nextInt(from, documents.size()) + 1;
      var rows = new ArrayList<Change>();
      var live = new ArrayList<Boolean>();
      for (Change change : documents.subList(from, to)) {
        for (int copies = random.nextInt(5) == 0 ? 2 : 1; copies > 0; copies--) {
          rows.add(change);
          live.add(copies == 1);
        }
      }
      stored.add(new StoredChanges(rows, live::get));
    }
    return stored;
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public boolean isWanted(int document) {
    return live.test(document);
  }

  @Override
  public Label label(int document) {
    return Label.of(rows.get(document).key(), Node.payload(rows.get(document)));
  }

  @Override
  public byte[] source(int document) throws IOException {
    return rows.get(document).body();
  }
}
