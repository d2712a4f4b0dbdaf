package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.NumberRange;
import quillstone.index.segment.Segment;
import quillstone.index.segment.TermCursor;
import quillstone.index.segment.Zones;
import quillstone.model.schema.Mapping;
import quillstone.model.search.HitOrder;
import quillstone.model.search.SortKey;
import quillstone.model.search.Value;
import quillstone.search.account.SearchAccount;
import quillstone.search.account.TooMuchWorkException;

/**
 * One key of a sort in one segment. In a written segment each value has a <em>place</em>, a number
 * that sorts as it does, the lowest first. Documents have even places, and a value that the segment
 * lacks has an odd one between them.
 */
final class SortColumn {
  enum Kind {
    SCORE,
    ID,
    NUMBER,
    KEYWORD
  }

  /** After the place of every value. A document with none has it, unless those come first. */
  static final long LAST = 1L << 40;

  private static final Value MISSING = new Value.Missing();

  final Kind kind;
  final boolean descending;

  /** If so, the documents that have values up to some place are not all that come before it. */
  final boolean missingFirst;

  private final boolean byLastValue;
  private final SortKey.@Nullable Blend blend;
  private final Mapping.Type type;
  private final long missingPlace;
  private final Segment segment;
  private final SearchAccount account;

  // Both are null for a score, an id, and a field that the segment is older than.
  private final @Nullable FieldIndex field;
  private final @Nullable Column column;

  SortColumn(Mapping mapping, SortKey key, Segment segment, SearchAccount account) {
    this.account = account;
    this.segment = segment;
    descending = key.descending();
    missingFirst = key.missingFirst();
    byLastValue = key.byLastValue();
    missingPlace = missingFirst ? 2 - LAST : LAST;
    blend = key.blend();
    int number = mapping.numberOf(key.field());
    type = number < 0 ? Mapping.Type.KEYWORD : mapping.fields().get(number).type();
    field = number < 0 ? null : segment.field(number);
    column = field == null ? null : field.column();
    kind =
        switch (key.field()) {
          case SortKey.SCORE -> Kind.SCORE;
          case SortKey.ID -> Kind.ID;
          default -> type.isTextual() ? Kind.KEYWORD : Kind.NUMBER;
        };
  }

  /** Whether later documents mostly come first, so that each would displace an earlier hit. */
  boolean runsAgainstDocuments() {
    Zones zones = column == null ? null : column.zones();
    return zones != null && zones.descends() != descending;
  }

  /** Of several values, the one that comes first, or last. */
  Value value(int doc, float score) {
    if (kind == Kind.SCORE) {
      return new Value.Score(score);
    }
    if (kind == Kind.ID) {
      return new Value.Text(new String(segment.id(doc), UTF_8));
    }
    if (column != null && blend != null) {
      int start = column.start(doc);
      long[] numbers = new long[column.start(doc + 1) - start];
      Arrays.setAll(numbers, i -> column.number(column.ordinal(start + i)));
      account.poll((long) Long.SIZE * numbers.length);
      return numbers.length == 0 ? MISSING : new Value.Numeric(blend.of(type, numbers));
    }
    Value best = MISSING;
    if (column != null) {
      for (int i = column.start(doc), end = column.start(doc + 1); i < end; i++) {
        Value value = column.value(column.ordinal(i));
        account.poll(value instanceof Value.Text(String text) ? text.length() : 1);
        best = HitOrder.compareValue(value, best, descending != byLastValue) < 0 ? value : best;
      }
    }
    return best;
  }

  /** The ordinal of the value by which a document is collapsed, or -1 if it has none. */
  int group(int doc) {
    int start = column == null ? 0 : column.start(doc);
    int values = column == null ? 0 : column.start(doc + 1) - start;
    if (column == null || values == 0) {
      return -1;
    }
    if (values > 1 && column.ordinal(start) != column.ordinal(start + values - 1)) {
      throw new TooMuchWorkException(
          "[collapse] needs a field with one value, but a match has several");
    }
    return column.ordinal(start);
  }

  long place(int doc, float score) {
    if (column != null) {
      long place = missingPlace;
      int start = column.start(doc);
      int end = column.start(doc + 1);
      account.poll(end - start);
      for (int i = start; i < end; i++) {
        long own = placeOfIndex(column.ordinal(i));
        place = i == start || (byLastValue ? own > place : own < place) ? own : place;
      }
      return place;
    }
    return switch (kind) {
      case SCORE -> placeOfIndex(NumericUtils.floatToSortableInt(score));
      case ID -> placeOfIndex(requireNonNull(segment.idOrder()).rank(doc));
      case NUMBER, KEYWORD -> missingPlace;
    };
  }

  long placeOf(Value value) {
    if (value instanceof Value.Missing) {
      return missingPlace;
    }
    if (value instanceof Value.Score(float score)) {
      return placeOfIndex(NumericUtils.floatToSortableInt(score));
    }
    int index = Bisection.first(0, count(), i -> HitOrder.compareValue(at(i), value, false) >= 0);
    boolean present = index < count() && at(index).equals(value);
    return placeOfIndex(index) - (present ? 0 : sign());
  }

  int documents() {
    return segment.size();
  }

  float scoreAt(long place) {
    return NumericUtils.sortableIntToFloat((int) (sign() * place / 2));
  }

  /** The lowest ordinal or rank whose place is from one to another, both included. */
  int fromIndex(long first, long last) {
    return Math.clamp(Math.ceilDiv(descending ? -last : first, 2), 0, Integer.MAX_VALUE);
  }

  /** The end of the ordinals or ranks whose place is from one to another, both included. */
  int toIndex(long first, long last) {
    return Math.clamp(Math.floorDiv(descending ? -first : last, 2) + 1, 0, count());
  }

  /** The documents with any number whose place is from one to another. Null if there are none. */
  @Nullable NumberRange between(long first, long last) {
    int from = fromIndex(first, last);
    int to = toIndex(first, last);
    return column == null || from >= to
        ? null
        : column.range(column.number(from), column.number(to - 1));
  }

  /** The segment's documents with any keyword whose place is from one to another. */
  DocWindow withKeywordBetween(long first, long last) {
    var docs = new DocWindow(0, segment.size());
    int from = fromIndex(first, last);
    int to = toIndex(first, last);
    if (field != null && from < to) {
      TermCursor terms = field.terms(field.column().keywordReader().apply(from), null);
      for (int left = to - from; left > 0 && terms.next(); left--) {
        terms.postings().addAllTo(docs);
      }
    }
    return docs;
  }

  /** Keeps the documents with a number that does not sort after this one. */
  void retainUpTo(DocWindow window, long last) {
    if (column == null) {
      window.clear();
    } else {
      column
          .range(descending ? last : Long.MIN_VALUE, descending ? Long.MAX_VALUE : last)
          .retain(window);
    }
  }

  /** How many different values have places. */
  private int count() {
    return column != null ? column.valueCount() : kind == Kind.ID ? segment.size() : 0;
  }

  private Value at(int index) {
    return column == null
        ? value(requireNonNull(segment.idOrder()).doc(index), Float.NaN)
        : column.value(index);
  }

  private long placeOfIndex(int index) {
    return 2L * sign() * index;
  }

  private int sign() {
    return descending ? -1 : 1;
  }
}
