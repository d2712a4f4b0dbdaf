package quillstone.search.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.index.segment.Column;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.index.segment.Zones;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;

/**
 * Finds the ranges of a segment in which a query can match, by the {@link Zones} of the keywords,
 * dates and numbers that it requires. Those clauses are still checked there. Owned by one thread at
 * a time.
 */
final class ZoneFilter {
  /** A query may have thousands, and each costs a look at all zones. */
  private static final int MAX_APPLIED = 4;

  /** A keyword or a range. */
  private record Condition(int field, Query query) {}

  private final Mapping mapping;
  private final Query query;
  private @Nullable List<Condition> conditions;

  ZoneFilter(Mapping mapping, Query query) {
    this.mapping = mapping;
    this.query = query;
  }

  Scope scopeOf(SegmentView view, ShardSet shards) {
    Segment segment = view.segment();
    int[] ranges = segment.ranges(shards);
    int[] left = segment.hasZones() ? narrow(segment, ranges) : ranges;
    return new Scope(view, left, !Arrays.equals(left, ranges));
  }

  private int[] narrow(Segment segment, int[] all) {
    if (conditions == null) {
      conditions = new ArrayList<>();
      addRequired(query, conditions);
    }
    int[] ranges = all;
    for (int i = 0, applied = 0; i < conditions.size() && applied < MAX_APPLIED; i++) {
      FieldIndex field = segment.field(conditions.get(i).field);
      Zones zones = field == null ? null : field.column().zones();
      if (field != null && zones != null) {
        applied++;
        if (conditions.get(i).query instanceof Query.Range range) {
          ranges = zones.narrow(ranges, range.min(), range.max());
        } else if (conditions.get(i).query instanceof Query.Term term) {
          int ordinal = ordinalFrom(field.column(), new BytesRef(term.text()));
          ranges = zones.narrow(ranges, ordinal, ordinal);
        }
      }
    }
    return ranges;
  }

  private static int ordinalFrom(Column column, BytesRef keyword) {
    IntFunction<BytesRef> keywords = column.keywordReader();
    return Bisection.first(0, column.valueCount(), i -> keywords.apply(i).compareTo(keyword) >= 0);
  }

  private void addRequired(Query part, List<Condition> found) {
    switch (part) {
      case Query.Bool bool -> {
        bool.filter().forEach(each -> addRequired(each, found));
        bool.must().forEach(each -> addRequired(each, found));
      }
      case Query.Boost boost -> addRequired(boost.query(), found);
      case Query.ConstantScore constant -> addRequired(constant.query(), found);
      case Query.Term term -> add(term.field(), term, found);
      case Query.Range range -> add(range.field(), range, found);
      default -> {}
    }
  }

  private void add(String name, Query part, List<Condition> found) {
    int field = mapping.numberOf(name);
    if (field >= 0) {
      Mapping.Type type = mapping.fields().get(field).type();
      if (part instanceof Query.Term ? type == Mapping.Type.KEYWORD : !type.isTextual()) {
        found.add(new Condition(field, part));
      }
    }
  }
}
