package quillstone.index.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.Row;
import quillstone.index.disk.RowTable;
import quillstone.index.disk.RowsFile;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.segment.Label;

/**
 * Which live documents of some shards have been found among saved rows. Thread-safe.
 *
 * <p>Invariant: each live document of the shards is either claimed once or left unclaimed, and
 * nothing else is either. So whatever the saved files hold, the derived index gets exactly what the
 * store has.
 */
final class Claims {
  private final Map<Integer, List<Documents>> byShard = new TreeMap<>();

  /** The shards must have no recent changes. */
  Claims(List<Shard> shards) {
    for (Shard shard : shards) {
      byShard.put(
          shard.number(),
          shard.segments().stream()
              .map(Documents::new)
              // The largest is the likeliest to have an id.
              .sorted(Comparator.comparingInt(Documents::size).reversed())
              .toList());
    }
  }

  /** The store's label for this very version, or null if that is not live or has been claimed. */
  @Nullable Label claim(RowsFile.Document saved) throws IOException {
    for (Documents documents : byShard.getOrDefault(saved.shard(), List.of())) {
      int document = documents.masked.segment().documentOf(saved.id());
      if (document != RowTable.ABSENT && documents.isWanted(document)) {
        Row row = documents.held(document).row();
        return row.fingerprint() == saved.fingerprint() && documents.claim(document)
            ? Label.of(saved.shard(), saved.id(), row.caption())
            : null;
      }
    }
    return null;
  }

  /** In order of shard. It follows later claims. */
  List<StoredDocuments> unclaimed() {
    var all = new ArrayList<StoredDocuments>();
    byShard.values().forEach(all::addAll);
    return all;
  }

  private static final class Documents implements StoredDocuments {
    private final MaskedSegment masked;
    private final AtomicLongArray claimed;

    Documents(MaskedSegment masked) {
      this.masked = masked;
      claimed = new AtomicLongArray(Math.ceilDiv(masked.segment().documents(), Long.SIZE));
    }

    @Override
    public int size() {
      return masked.segment().documents();
    }

    @Override
    public boolean isWanted(int document) {
      return (claimed.get(document / Long.SIZE) & 1L << document) == 0
          && !masked.current().hides(document);
    }

    @Override
    public Label label(int document) throws IOException {
      Held held = held(document);
      return Label.of(masked.segment().shard(), held.id(), held.row().caption());
    }

    @Override
    public byte[] source(int document) throws IOException {
      return held(document).body();
    }

    Held held(int document) {
      return masked.segment().rows().get(document);
    }

    /** Returns whether this call was the first. */
    boolean claim(int document) {
      long bit = 1L << document;
      return (claimed.getAndAccumulate(document / Long.SIZE, bit, (a, b) -> a | b) & bit) == 0;
    }
  }
}
