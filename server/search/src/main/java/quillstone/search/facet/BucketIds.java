package quillstone.search.facet;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Column;
import quillstone.index.segment.Segment;
import quillstone.model.search.DistinctValues;
import quillstone.model.search.Facet;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.HistogramSteps;
import quillstone.model.search.Value;

/**
 * Numbers the buckets of one facet from 0, as one search meets them in one segment after another.
 */
final class BucketIds {
  static final int UNKNOWN = -1;

  /** An entry of a hash table of two ints, which may have just doubled. */
  private static final int ORDINAL_BYTES = 32;

  /** A key's objects, and its entry in a map. */
  private static final int KEY_BYTES = 112;

  final boolean numeric;
  private final Facet facet;
  private final @Nullable BytesRef missingKey;
  private int missingId = UNKNOWN;
  private final HistogramSteps steps;
  private final CountContext context;

  /** For each id its code, or else the complement of its place among {@link #keys}. */
  private final IntArrayList codes = new IntArrayList();

  // The buckets that were met with no code.
  private final Map<BytesRef, Integer> ids = new HashMap<>();
  private final List<BytesRef> keys = new ArrayList<>();

  private int @Nullable [] places;
  private @Nullable FacetTables tables;

  /** One more than the id of each code that has been met. */
  private int[] byCode = new int[0];

  // Of the segment at hand. Ordinals are remembered only where it has no table.
  private @Nullable BucketTable table;
  private IntIntHashMap byOrdinal = new IntIntHashMap();
  private IntFunction<BytesRef> keyOfOrdinal = _ -> new BytesRef();

  BucketIds(Facet buckets, CountContext context) {
    Value missing = buckets instanceof Facet.OrMissing(_, Value key) ? key : null;
    facet = buckets instanceof Facet.OrMissing(Facet present, _) ? present : buckets;
    missingKey = missing == null ? null : new BytesRef(FacetCounts.keyOf(missing));
    this.context = context;
    steps = HistogramSteps.of(facet);
    numeric = missing instanceof Value.Numeric || context.isNumeric(facet.field());
  }

  /** Returns the segment's column, or null if it lacks the field. */
  @Nullable Column startSegment(Segment segment) {
    context.account.refund((long) ORDINAL_BYTES * byOrdinal.size());
    byOrdinal = new IntIntHashMap();
    table = null;
    Column column = context.columnOf(segment, facet.field());
    if (column == null) {
      return null;
    }
    keyOfOrdinal =
        numeric
            ? ordinal -> BucketCodes.keyOf(steps.bucketOf(column.number(ordinal)))
            : column.keywordReader();
    if (column.isOrdered()) {
      tables = tables == null ? context.tables.of(facet, numeric) : tables;
      table = tables.tableOf(segment, column, context.views);
    }
    if (table != null && byCode.length < table.codeLimit()) {
      context.account.charge((long) Integer.BYTES * (table.codeLimit() - byCode.length));
      byCode = Arrays.copyOf(byCode, table.codeLimit());
    }
    return column;
  }

  /**
   * The id of a document's only bucket if two reads can tell it, and otherwise {@link #UNKNOWN}.
   */
  int onlyOf(int doc) {
    int code = table == null ? 0 : table.onlyCodeOf(doc);
    return code < BucketCodes.FIRST ? UNKNOWN : ofCode(code);
  }

  int ofOrdinal(int ordinal) {
    if (table != null) {
      return ofCode(table.codeOf(ordinal));
    }
    int id = byOrdinal.getOrDefault(ordinal, UNKNOWN);
    if (id == UNKNOWN) {
      context.account.charge(ORDINAL_BYTES);
      id = byKey(keyOfOrdinal.apply(ordinal));
      byOrdinal.put(ordinal, id);
    }
    return id;
  }

  /** The id of a document with no value, or {@link #UNKNOWN} if that has no bucket. */
  int ofMissing() {
    if (missingId == UNKNOWN && missingKey != null) {
      missingId = byKey(missingKey);
    }
    return missingId;
  }

  /** A table has it at hand, where the dictionary would decode a block. */
  long hashOfOrdinal(int ordinal) {
    if (table != null) {
      return allCodes().hashOfCode(table.codeOf(ordinal));
    }
    BytesRef key = keyOfOrdinal.apply(ordinal);
    context.account.poll(key.length);
    return DistinctValues.numberOf(key);
  }

  BytesRef keyOf(int id) {
    int code = codes.get(id);
    return code < 0 ? keys.get(~code) : allCodes().keyOfCode(code);
  }

  /**
   * Once all are met, a number that sorts as the key does, or {@link #UNKNOWN} if it has no code.
   */
  int placeOf(int id) {
    if (codes.get(id) < 0) {
      return UNKNOWN;
    }
    places = places == null ? allCodes().places() : places;
    return places[codes.get(id)];
  }

  private int ofCode(int code) {
    if (byCode[code] == 0) {
      Integer known = ids.isEmpty() ? null : ids.get(allCodes().keyOfCode(code));
      byCode[code] = 1 + (known == null ? add(code) : known);
    }
    return byCode[code] - 1;
  }

  private int byKey(BytesRef key) {
    context.account.poll((long) KEY_BYTES + key.length);
    int code = tables == null ? byCode.length : allCodes().find(key);
    if (code < byCode.length) {
      return ofCode(code);
    }
    Integer id = ids.get(key);
    if (id == null) {
      context.account.charge((long) KEY_BYTES + key.length);
      id = add(~keys.size());
      keys.add(BytesRef.deepCopyOf(key));
      ids.put(keys.getLast(), id);
    }
    return id;
  }

  private int add(int code) {
    codes.add(code);
    return codes.size() - 1;
  }

  private BucketCodes allCodes() {
    return requireNonNull(tables).codes();
  }
}
