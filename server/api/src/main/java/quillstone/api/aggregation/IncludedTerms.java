package quillstone.api.aggregation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Numbers;
import quillstone.model.search.FacetCounts;
import quillstone.model.search.Value;

/** Reads the {@code include} and {@code exclude} of {@code terms}, as a test of a bucket's key. */
final class IncludedTerms {
  private IncludedTerms() {}

  /** Null if there is neither. */
  static @Nullable Predicate<BytesRef> parse(
      AggregationScope scope, Options options, Mapping.Field field) {
    Predicate<BytesRef> included = parse(scope, options, "include", field);
    Predicate<BytesRef> excluded = parse(scope, options, "exclude", field);
    if (excluded == null) {
      return included;
    }
    return included == null ? excluded.negate() : included.and(excluded.negate());
  }

  private static @Nullable Predicate<BytesRef> parse(
      AggregationScope scope, Options options, String key, Mapping.Field field) {
    JsonNode node = options.node(key);
    if (node == null) {
      return null;
    }
    if (node.isTextual() && field.type().isTextual()) {
      Automaton pattern =
          scope.queries().regexps().automaton(options.describe(key), options.required(key));
      return term -> Operations.run(pattern, term.utf8ToString());
    }
    if (!node.isArray()) {
      throw ApiException.badRequest(
          options.describe(key)
              + " takes an array of values, or for a keyword a regular expression");
    }
    return AggregationRoom.current()
            .keysOf(node, field.type(), scope.shared(), () -> keysOf(scope, options, key, field))
        ::contains;
  }

  private static Set<BytesRef> keysOf(
      AggregationScope scope, Options options, String key, Mapping.Field field) {
    var keys = new HashSet<BytesRef>();
    KeyFormat dates = field.type().isDate() ? KeyFormat.parse(scope, options, field) : null;
    try {
      for (String text : options.texts(key)) {
        keys.add(new BytesRef(FacetCounts.keyOf(valueOf(text, field, dates))));
      }
    } catch (InvalidValueException e) {
      throw ApiException.badRequest(options.describe(key) + ": " + e.getMessage());
    }
    return keys;
  }

  private static Value valueOf(String text, Mapping.Field field, @Nullable KeyFormat dates) {
    return switch (field.type()) {
      case TEXT, KEYWORD -> new Value.Text(text);
      case LONG -> new Value.Numeric(Numbers.whole(text));
      case DOUBLE -> new Value.Numeric(Numbers.sortable(text));
      case BOOLEAN -> new Value.Numeric(Numbers.truth(text));
      case DATE, DATE_NANOS -> new Value.Numeric((long) requireNonNull(dates).millisOf(text));
    };
  }
}
