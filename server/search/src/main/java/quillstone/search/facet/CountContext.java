package quillstone.search.facet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.schema.Mapping;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.WindowFilter;

/** What the counters of one search share. Owned by one thread at a time. */
final class CountContext {
  /** Arrays and hash tables double as they grow, and the result is held beside them. */
  private static final int HEAP_PER_RESULT_BYTE = 3;

  final Mapping mapping;
  final List<SegmentView> views;
  final BucketTables tables;
  final SearchAccount account;
  private long resultBytes;

  /** By field, those of the segment at hand. */
  private final Map<Integer, TermColumn> texts = new HashMap<>();

  private @Nullable Segment ofTexts;

  CountContext(WindowFilter.Factory search, BucketTables tables) {
    mapping = search.collection().mapping();
    views = search.views();
    account = search.account();
    this.tables = tables;
  }

  /** Null if the segment lacks the field. */
  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  @Nullable Column columnOf(Segment segment, String name) {
    int number = mapping.numberOf(name);
    FieldIndex field = number < 0 ? null : segment.field(number);
    if (field == null || mapping.fields().get(number).type() != Mapping.Type.TEXT) {
      return field == null ? null : field.column();
    }
    if (segment != ofTexts) {
      texts.values().forEach(column -> account.refund(column.heapBytes));
      texts.clear();
      ofTexts = segment;
    }
    return texts.computeIfAbsent(number, _ -> new TermColumn(field, segment.size(), account));
  }

  boolean isNumeric(String name) {
    Mapping.Field field = mapping.field(name);
    return field != null && !field.type().isTextual();
  }

  /** Accounts for so much more of a {@link SlotCounter}'s result, and for counting it. */
  void reserve(long bytes) {
    resultBytes += bytes;
    FacetCounter.checkResult(resultBytes);
    account.charge(HEAP_PER_RESULT_BYTE * bytes);
  }
}
