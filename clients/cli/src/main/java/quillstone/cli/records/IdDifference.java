package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.OfflineSorter;

/** Finds which of some ids a list lacks. Both are sorted on disk, so they may be of any size. */
final class IdDifference implements AutoCloseable {
  private static final int SORT_MEGABYTES = 16;
  private static final int SORT_FAN_IN = 64;

  // No UTF-8 has these bytes. So an id's records sort side by side, with a listed one first.
  private static final byte LISTED = (byte) 0xFE;
  private static final byte SOUGHT = (byte) 0xFF;

  private static final int TAIL_BYTES = 1 + Integer.BYTES;

  /** Takes an id that was sought, and the number that was given with it. */
  interface Unlisted {
    void take(String id, int note) throws IOException;
  }

  private final Directory folder;
  private final IndexOutput file;
  private final OfflineSorter.ByteSequencesWriter records;

  IdDifference(ScratchFolder scratch) throws IOException {
    folder = new NIOFSDirectory(scratch.path());
    file = folder.createTempOutput("ids", "unsorted", IOContext.DEFAULT);
    records = new OfflineSorter.ByteSequencesWriter(file);
  }

  void addListed(String id) throws IOException {
    add(id, LISTED, 0);
  }

  /** Any thread may call it. */
  void addSought(String id, int note) throws IOException {
    add(id, SOUGHT, note);
  }

  /** Call it once, when all have been added. */
  void forEachUnlisted(Unlisted action) throws IOException {
    CodecUtil.writeFooter(file);
    records.close();
    String sorted =
        new OfflineSorter(
                folder,
                "ids",
                OfflineSorter.DEFAULT_COMPARATOR,
                OfflineSorter.BufferSize.megabytes(SORT_MEGABYTES),
                SORT_FAN_IN,
                /* valueLength= */ -1,
                /* exec= */ null,
                /* maxPartitionsInRAM= */ 0)
            .sort(file.getName());
    try (var in = new OfflineSorter.ByteSequencesReader(folder.openChecksumInput(sorted), sorted)) {
      var listed = new BytesRef();
      for (BytesRef next; (next = in.next()) != null; ) {
        var id = new BytesRef(next.bytes, next.offset, next.length - TAIL_BYTES);
        var tail = ByteBuffer.wrap(next.bytes, id.offset + id.length, TAIL_BYTES);
        if (tail.get() == LISTED) {
          listed = BytesRef.deepCopyOf(id);
        } else if (!id.bytesEquals(listed)) {
          action.take(id.utf8ToString(), tail.getInt());
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(records, folder);
  }

  private synchronized void add(String id, byte kind, int note) throws IOException {
    byte[] bytes = id.getBytes(UTF_8);
    records.write(
        ByteBuffer.allocate(bytes.length + TAIL_BYTES).put(bytes).put(kind).putInt(note).array());
  }
}
