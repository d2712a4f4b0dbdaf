package quillstone.index.upkeep;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import quillstone.index.disk.Held;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.Entry;
import quillstone.postings.recent.RecentReader;

/** Writes recent changes as a segment, from the terms that they already have. */
public final class Fold {
  private static final Comparator<Entry> DOCUMENTS_FIRST =
      Comparator.comparing((Entry entry) -> !entry.row().live()).thenComparingInt(Entry::document);

  private Fold() {}

  /** The entries must have distinct ids of one shard, and their documents must be the reader's. */
  public static Segment write(
      Segments segments, int shard, Collection<Entry> entries, RecentReader reader)
      throws IOException {
    List<Entry> rows = entries.stream().sorted(DOCUMENTS_FIRST).toList();
    int[] documents =
        rows.stream().filter(entry -> entry.row().live()).mapToInt(Entry::document).toArray();
    List<CodecReader> readers =
        documents.length == 0
            ? List.of()
            : List.of(SlowCodecReaderWrapper.wrap(reader.slice(documents)));
    return segments.write(shard, List.<Held>copyOf(rows), readers);
  }
}
