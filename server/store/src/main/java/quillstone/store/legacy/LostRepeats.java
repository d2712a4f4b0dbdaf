package quillstone.store.legacy;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.index.format.DocOrder;
import quillstone.index.format.NumberCopies;
import quillstone.index.format.WrittenSegment;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;
import quillstone.store.disk.BodyReader;
import quillstone.store.disk.VersionSource;

/**
 * The copies of a document's repeated numbers, which a segment of version 4 left out of its columns
 * and a sum needs. They are counted in the sources, as the segment is rewritten.
 */
public final class LostRepeats implements SourceParser.Sink {
  private static final int BYTES_PER_PAUSE = 1 << 20;

  private final Mapping mapping;
  private final Segment segment;
  private final SourceParser parser;
  private final BodyReader bodies = new BodyReader();

  /** By field, and then by index in its column. */
  private final int[] @Nullable [] copies;

  /** By field, which of the numbers of the document at hand its source has had so far. */
  private final BitSet[] met;

  private int doc;

  private LostRepeats(Mapping mapping, Segment segment) {
    this.mapping = mapping;
    this.segment = segment;
    parser = new SourceParser(mapping, field -> !field.type().isTextual());
    copies = new int[mapping.fields().size()][];
    met = new BitSet[copies.length];
    Arrays.setAll(met, _ -> new BitSet());
  }

  /**
   * Reads the documents that the order takes from such segments.
   *
   * @param paced the new file. It gets no bytes, but is asked to, since that paces or stops the
   *     work
   */
  public static NumberCopies find(
      Mapping latest, DocOrder order, List<VersionSource> sources, OutputStream paced)
      throws IOException {
    @Nullable LostRepeats[] bySource = new LostRepeats[sources.size()];
    boolean any = false;
    for (int i = 0; i < bySource.length; i++) {
      if (order.segments().get(i) instanceof WrittenSegment old && old.isOutdated()) {
        Mapping founding = latest.asOf(0);
        if (!founding.fields().stream().allMatch(field -> field.type().isTextual())) {
          bySource[i] = new LostRepeats(founding, old);
          any = true;
        }
      }
    }
    long bytes = 0;
    for (int row = 0; any && row < order.size(); row++) {
      LostRepeats own = bySource[order.source(row)];
      bytes += own == null ? 0 : own.count(sources.get(order.source(row)), order.oldDoc(row));
      if (bytes >= BYTES_PER_PAUSE) {
        bytes = 0;
        paced.write(new byte[0], 0, 0);
      }
    }
    return (source, field) -> {
      LostRepeats own = bySource[source];
      return own == null || field >= own.copies.length ? null : own.copies[field];
    };
  }

  /** Returns the length of the document's source. */
  private int count(VersionSource source, int number) {
    byte[] body = bodies.body(source.document(number).content());
    doc = number;
    Arrays.stream(met).forEach(BitSet::clear);
    try {
      parser.parseStored(body, this);
    } catch (InvalidValueException _) {
      // That release may have taken what this one would not. Its numbers stay as they are.
    }
    return body.length;
  }

  @Override
  public void text(Mapping.Field field, String value) {}

  @Override
  public void number(Mapping.Field field, long value) {
    int number = mapping.numberOf(field.name());
    FieldIndex values = segment.field(number);
    if (values == null) {
      return;
    }
    Column column = values.column();
    int start = column.start(doc);
    int end = column.start(doc + 1);
    int index = Bisection.first(start, end, i -> column.number(column.ordinal(i)) >= value);
    if (index == end || column.number(column.ordinal(index)) != value) {
      return;
    }
    if (met[number].get(index - start)) {
      int[] counts = copies[number];
      if (counts == null) {
        counts = new int[column.start(segment.size())];
        Arrays.fill(counts, 1);
        copies[number] = counts;
      }
      counts[index]++;
    }
    met[number].set(index - start);
  }
}
