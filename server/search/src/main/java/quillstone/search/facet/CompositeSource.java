package quillstone.search.facet;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.Segment;
import quillstone.model.search.CompositeKeys;
import quillstone.model.search.Facet;
import quillstone.model.search.HistogramSteps;
import quillstone.model.search.Value;

/** Gives the parts that one source adds to a document's {@link CompositeKeys}. */
final class CompositeSource {
  /** The parts of so many ordinals are remembered, if they are short. */
  private static final int SLOTS = 2048;

  private static final int MAX_KEPT_BYTES = 64;
  private static final int SLOT_BYTES = MAX_KEPT_BYTES + 48;

  private final Facet.Source source;
  private final CountContext context;
  private final HistogramSteps steps;
  private final boolean numeric;
  private final @Nullable BytesRef ifMissing;
  private final List<BytesRef> parts = new ArrayList<>();

  // Of the segment at hand.
  private @Nullable Column column;
  private IntFunction<BytesRef> keyOfOrdinal = _ -> new BytesRef();
  private int[] keptOrdinals = {};
  private @Nullable BytesRef[] keptParts = {};

  /** Only these ordinals can be on the page. */
  private int fromOrdinal;

  private int toOrdinal;

  CompositeSource(Facet.Source source, CountContext context) {
    this.source = source;
    this.context = context;
    steps = HistogramSteps.of(source.buckets());
    numeric = context.isNumeric(source.buckets().field());
    if (source.buckets() instanceof Facet.OrMissing(_, Value key)) {
      ifMissing = CompositeKeys.partOf(source, key);
    } else {
      ifMissing = source.keepsMissing() ? CompositeKeys.partOf(source, new Value.Missing()) : null;
    }
  }

  void startSegment(Segment segment) {
    Column values = context.columnOf(segment, source.buckets().field());
    column = values;
    fromOrdinal = 0;
    toOrdinal = Integer.MAX_VALUE;
    if (values != null) {
      keyOfOrdinal =
          numeric
              ? ordinal -> BucketCodes.keyOf(steps.bucketOf(values.number(ordinal)))
              : values.keywordReader();
      int slots = Math.min(SLOTS, 2 * Integer.highestOneBit(Math.max(1, values.valueCount())));
      context.account.charge((long) SLOT_BYTES * (slots - keptOrdinals.length));
      keptOrdinals = new int[slots];
      keptParts = new BytesRef[slots];
    }
  }

  /** For the first source: leaves out the values that begin no key from one up to another. */
  void narrow(BytesRef least, @Nullable BytesRef most) {
    if (column == null || !column.isOrdered()) {
      return;
    }
    int count = column.valueCount();
    IntFunction<BytesRef> at = place -> partOf(source.descending() ? count - 1 - place : place);
    int from = Bisection.first(0, count, place -> compareStart(at.apply(place), least) >= 0);
    int to =
        most == null
            ? count
            : Bisection.first(from, count, place -> compareStart(at.apply(place), most) > 0);
    fromOrdinal = source.descending() ? count - to : from;
    toOrdinal = source.descending() ? count - from : to;
  }

  /** Each is there once. The list is good until the next call. */
  List<BytesRef> partsOf(int doc) {
    parts.clear();
    int start = column == null ? 0 : column.start(doc);
    int end = column == null ? 0 : column.start(doc + 1);
    for (int at = start; column != null && at < end; at++) {
      int ordinal = column.ordinal(at);
      if (fromOrdinal <= ordinal && ordinal < toOrdinal) {
        BytesRef part = partOf(ordinal);
        // A document's numbers ascend, so those of one bucket are neighbours.
        if (parts.isEmpty() || !parts.getLast().equals(part)) {
          parts.add(part);
        }
      }
    }
    if (start == end && ifMissing != null) {
      parts.add(ifMissing);
    }
    return parts;
  }

  private BytesRef partOf(int ordinal) {
    int slot = ordinal & (keptOrdinals.length - 1);
    BytesRef part = keptParts[slot];
    if (part == null || keptOrdinals[slot] != ordinal) {
      part = CompositeKeys.partOf(source, keyOfOrdinal.apply(ordinal), numeric);
      context.account.poll((long) SLOT_BYTES + part.length);
      keptOrdinals[slot] = ordinal;
      keptParts[slot] = part.length <= MAX_KEPT_BYTES ? part : null;
    }
    return part;
  }

  /** Compares a part with the first of a key. */
  private static int compareStart(BytesRef part, BytesRef key) {
    return part.compareTo(new BytesRef(key.bytes, key.offset, Math.min(key.length, part.length)));
  }
}
