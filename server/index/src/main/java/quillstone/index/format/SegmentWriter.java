package quillstone.index.format;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.lucene.store.ByteBuffersDataOutput;
import quillstone.index.io.SectionOutput;
import quillstone.model.schema.Mapping;

/**
 * Writes a {@link WrittenSegment}. A flush, a merge and an erasure are all this one operation, on
 * different sources. Nothing of a document that is left out reaches the new section.
 *
 * <p>{@link WrittenSegment#writerBytes} tells the heap that it needs.
 */
public final class SegmentWriter {
  private SegmentWriter() {}

  /** The stream is left open. It gets 128 KB at a time, so it may pace the work or stop it. */
  public static void write(Mapping mapping, DocOrder order, OutputStream stream)
      throws IOException {
    write(mapping, order, NumberCopies.ONE_EACH, stream);
  }

  /** The same, with more copies of some numbers than the sources have. */
  public static void write(
      Mapping mapping, DocOrder order, NumberCopies copies, OutputStream stream)
      throws IOException {
    var out = new SectionOutput(stream);
    var directory = new ByteBuffersDataOutput();
    directory.writeVInt(WrittenSegment.VERSION);
    directory.writeVInt(order.size());
    directory.writeVInt(mapping.fields().size());
    for (int field = 0; field < mapping.fields().size(); field++) {
      directory.writeString(mapping.fields().get(field).name());
      new FieldWriter(mapping, field, order, copies, out).write(directory);
    }
    long idsOffset = out.position();
    IdTable.write(order, out, directory);
    OptionalParts.finish(directory);
    long directoryOffset = out.position();
    out.writeVLong(idsOffset);
    directory.copyTo(out);
    out.finish(directoryOffset);
  }
}
