package quillstone.api.query;

import static quillstone.api.query.Queries.NONE;
import static quillstone.model.schema.Analyzers.exactForm;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import org.apache.lucene.index.IndexWriter;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Names;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.Numbers;
import quillstone.model.schema.TermSpelling;
import quillstone.model.search.Query;

/** Queries for values as they are indexed, with no analysis but folding. */
final class ValueQueries {
  private static final int MAX_VALUES = 65_536;

  /** So many numbers are looked up one by one. For more, every candidate's own are read. */
  private static final int MAX_NUMBER_CLAUSES = 128;

  private static final int MAX_PATTERN_CHARS = 256;

  /** A pattern's automaton can double in size with each wildcard. */
  private static final int MAX_WILDCARDS_IN_PATTERN = 8;

  /** One end of a range. A null value leaves it open. */
  record Bound(@Nullable String value, boolean included) {
    /** In a text field's letter case, as a query string's ranges are. */
    Bound normalized(Field field) {
      return value == null || field.type() != Mapping.Type.TEXT
          ? this
          : new Bound(TermSpelling.typed(field).term(value), included);
    }
  }

  private ValueQueries() {}

  static Query term(Field field, String value, DateMath dates) {
    if (field.equals(Fields.ID)) {
      return ids(List.of(value));
    }
    // No longer term is indexed, and every shard would encode this one for each field.
    if (field.type().isTextual() && value.length() > IndexWriter.MAX_TERM_LENGTH) {
      return NONE;
    }
    return switch (field.type()) {
      case TEXT -> new Query.Term(field.name(), exactForm(field, value));
      case KEYWORD ->
          new Query.ConstantScore(new Query.Term(field.name(), exactForm(field, value)));
      case DATE, DATE_NANOS, LONG, DOUBLE, BOOLEAN ->
          range(field, new Bound(value, true), new Bound(value, true), dates);
    };
  }

  static Query terms(Field field, List<String> values, Context context) {
    if (field.equals(Fields.ID)) {
      return ids(values);
    }
    if (field.type().isTextual()) {
      return values.isEmpty()
          ? NONE
          : new Query.Terms(
              field.name(),
              bounded(values).stream().map(value -> exactForm(field, value)).toList());
    }
    context.expansion().count(values.size(), 0);
    List<Query> each = values.stream().map(value -> term(field, value, context.dates())).toList();
    return each.size() <= MAX_NUMBER_CLAUSES ? Queries.anyOf(each) : joined(field, each);
  }

  /** One clause for the ranges among these. */
  private static Query joined(Field field, List<Query> each) {
    var mins = new ArrayList<Long>();
    var maxes = new ArrayList<Long>();
    each.stream()
        .filter(Query.Range.class::isInstance)
        .map(Query.Range.class::cast)
        .sorted(Comparator.comparingLong(Query.Range::min))
        .forEachOrdered(
            range -> {
              if (!maxes.isEmpty() && range.min() <= maxes.getLast()) {
                maxes.add(Math.max(maxes.removeLast(), range.max()));
              } else {
                mins.add(range.min());
                maxes.add(range.max());
              }
            });
    return mins.isEmpty() ? NONE : new Query.Ranges(field.name(), mins, maxes);
  }

  static Query ids(List<String> ids) {
    List<String> possible = bounded(ids).stream().filter(Names::isId).toList();
    return possible.isEmpty() ? NONE : new Query.Ids(possible);
  }

  /** Documents with a value in a field of this name or pattern, or inside this object. */
  static Query exists(Context context, String pattern) {
    if (pattern.equals(Fields.ID.name())) {
      return Queries.ALL;
    }
    Mapping mapping = context.mapping();
    var fitting = new HashSet<>(context.expansion().fitting(pattern));
    String object = pattern + ".";
    if (mapping.field(pattern) == null) {
      context.expansion().noteOpen(object + "*");
    }
    mapping.rules().aliases().keySet().stream()
        .filter(alias -> alias.startsWith(object))
        .forEach(alias -> fitting.addAll(context.expansion().fitting(alias)));
    var clauses = new ArrayList<Query>();
    for (Field field : mapping.fields()) {
      if (fitting.contains(field) || field.path().startsWith(object)) {
        clauses.add(new Query.Exists(field.name()));
      }
    }
    context.expansion().count(Math.max(1, clauses.size()), 0);
    if (clauses.isEmpty()) {
      context.takeAsEmpty(pattern);
    }
    return clauses.size() == 1 ? clauses.getFirst() : Queries.anyOf(clauses);
  }

  static Query range(Field field, Bound from, Bound to, DateMath dates) {
    if (field.equals(Fields.ID)) {
      throw ApiException.badRequest("[range] on [_id] is not supported");
    }
    if (field.type().isTextual()) {
      return new Query.TermRange(
          field.name(),
          shortEnough(field, from.value),
          from.included,
          shortEnough(field, to.value),
          to.included);
    }
    if (dates.nowMillis() == DateMath.ANY_TIME && field.type().isDate()) {
      // It may match something, and something else than any other range.
      return new Query.Range(
          field.name(), (from + " " + to + dates.zone()).hashCode(), Long.MAX_VALUE);
    }
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    if (from.value != null) {
      min = edge(field, from.value, !from.included, dates);
      if (!from.included && min++ == Long.MAX_VALUE) {
        return NONE;
      }
    }
    if (to.value != null) {
      max = edge(field, to.value, to.included, dates);
      if (!to.included && max-- == Long.MIN_VALUE) {
        return NONE;
      }
    }
    return min > max ? NONE : new Query.Range(field.name(), min, max);
  }

  static Query prefix(Field field, String prefix) {
    return fitting(field, TermSpelling.exact(field).prefix(prefix));
  }

  static Query wildcard(Field field, String pattern) {
    return fitting(field, TermSpelling.exact(field).pattern(pattern));
  }

  /** The terms that fit a pattern which is spelled as they are. */
  static Query fitting(Field field, String pattern) {
    if (!field.type().isTextual() || field.equals(Fields.ID)) {
      throw new InvalidValueException("prefixes and wildcards need a text or keyword field");
    }
    // Every keyword is a term, but a text may have none.
    if (pattern.equals("*") && field.type() == Mapping.Type.KEYWORD) {
      return new Query.Exists(field.name());
    }
    if (pattern.length() > MAX_PATTERN_CHARS || wildcardsIn(pattern) > MAX_WILDCARDS_IN_PATTERN) {
      throw ApiException.badRequest(
          "a prefix or wildcard pattern may have at most %d characters and %d wildcards"
              .formatted(MAX_PATTERN_CHARS, MAX_WILDCARDS_IN_PATTERN));
    }
    return new Query.Wildcard(field.name(), pattern);
  }

  private static int wildcardsIn(String pattern) {
    int wildcards = 0;
    for (int i = 0; i < pattern.length(); i += pattern.charAt(i) == '\\' ? 2 : 1) {
      wildcards += pattern.charAt(i) == '*' || pattern.charAt(i) == '?' ? 1 : 0;
    }
    return wildcards;
  }

  /** The last indexed value that is not above the text, or the first that is not below it. */
  private static long edge(Field field, String text, boolean last, DateMath dates) {
    if (field.type().isDate()) {
      return dates.parse(field, text, last);
    }
    if (field.type() == Mapping.Type.BOOLEAN) {
      return Numbers.truth(text);
    }
    if (field.type() == Mapping.Type.DOUBLE) {
      return Numbers.sortable(text);
    }
    BigDecimal whole =
        Numbers.decimal(text).setScale(0, last ? RoundingMode.FLOOR : RoundingMode.CEILING);
    return Numbers.whole(whole.toPlainString());
  }

  /** Lucene builds an automaton from the ends of a range of terms, and limits its depth. */
  private static @Nullable String shortEnough(Field field, @Nullable String given) {
    String end = given == null ? null : exactForm(field, given);
    if (end != null && end.length() > MAX_PATTERN_CHARS) {
      throw ApiException.badRequest(
          "an end of a [range] may have at most " + MAX_PATTERN_CHARS + " characters");
    }
    return end;
  }

  private static List<String> bounded(List<String> values) {
    if (values.size() > MAX_VALUES) {
      throw ApiException.badRequest("[terms] and [ids] take at most " + MAX_VALUES + " values");
    }
    return values;
  }
}
