package quillstone.index.upkeep;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.Mask;
import quillstone.index.disk.Segment;
import quillstone.index.disk.Segments;
import quillstone.index.state.MaskedSegment;
import quillstone.index.state.Merged;

/** Rewrites some segments of a shard as one, without the rows that are settled as superseded. */
record Merge(int shard, List<MaskedSegment> sources) {
  Merged write(Segments segments) throws IOException {
    var rows = new ArrayList<Held>();
    var readers = new ArrayList<CodecReader>();
    int[][] newRows = new int[sources.size()][];
    for (int i = 0; i < sources.size(); i++) {
      Segment segment = sources.get(i).segment();
      // Otherwise damage would be copied into a file with a good checksum.
      segment.verify();
      newRows[i] = new int[segment.rows().size()];
      int before = rows.size();
      keep(sources.get(i), 0, segment.documents(), rows, newRows[i]);
      CodecReader reader = segment.reader();
      if (reader != null && rows.size() > before) {
        readers.add(new Kept(reader, sources.get(i).settled(), rows.size() - before));
      }
    }
    for (int i = 0; i < sources.size(); i++) {
      keep(
          sources.get(i),
          sources.get(i).segment().documents(),
          newRows[i].length,
          rows,
          newRows[i]);
    }
    return new Merged(
        shard, sources, newRows, rows.isEmpty() ? null : segments.write(shard, rows, readers));
  }

  List<Segment> files() {
    return sources.stream().map(MaskedSegment::segment).toList();
  }

  private static void keep(MaskedSegment source, int from, int to, List<Held> rows, int[] newRows) {
    for (int row = from; row < to; row++) {
      if (!source.settled().hides(row)) {
        newRows[row] = rows.size();
        rows.add(source.segment().rows().get(row));
      }
    }
  }

  /** A reader to which the masked documents look deleted. */
  private static final class Kept extends FilterCodecReader {
    private final Mask mask;
    private final int documents;

    Kept(CodecReader reader, Mask mask, int documents) {
      super(reader);
      this.mask = mask;
      this.documents = documents;
    }

    @Override
    public @Nullable Bits getLiveDocs() {
      return documents == maxDoc() ? null : mask.visible(maxDoc());
    }

    @Override
    public int numDocs() {
      return documents;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
      return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
      return null;
    }
  }
}
