package quillstone.records.jobs;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.InvalidValueException;
import quillstone.api.query.Exclusions;
import quillstone.http.ApiException;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.schema.LateFields;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.schema.SourceParser;
import quillstone.model.search.Query;

/**
 * Tells which of a query's matches may match only because they were indexed before a field was
 * added. That takes a value which the index lacks, in a field by which the query excludes: anywhere
 * else its absence only narrows the query. Thread-safe.
 */
final class LateExclusions {
  /** The type of its refusals, which quote no document. */
  static final String REFUSAL = "late_field_exception";

  /** How many values a source has for each field. */
  private record ValueCounts(Map<String, Integer> byField) implements SourceParser.Sink {
    @Override
    public void text(Field field, String value) {
      byField.merge(field.name(), 1, Integer::sum);
    }

    @Override
    public void number(Field field, long value) {
      byField.merge(field.name(), 1, Integer::sum);
    }
  }

  private final Mapping mapping;
  private final Query query;

  /**
   * For each field by which the query excludes, how many fields had been added once the mapping had
   * it, and all that copy to it. Those that it had from the start are left out.
   */
  private final Map<String, Integer> completeSince = new HashMap<>();

  private final int allCompleteSince;
  private final SourceParser parser;

  LateExclusions(Mapping mapping, Query query) {
    this.mapping = mapping;
    this.query = query;
    Set<String> names = Exclusions.of(query);
    for (Field field : mapping.fields()) {
      int since = names.contains(field.name()) ? completeSince(field) : 0;
      if (since > 0) {
        completeSince.put(field.name(), since);
      }
    }
    allCompleteSince = completeSince.values().stream().reduce(0, Math::max);
    parser = parserOf(mapping);
  }

  /** Whether the mapping's record allows that any document has such a value. */
  boolean mayRefuseAny() {
    LateFields late = LateFields.of(mapping);
    return completeSince.keySet().stream()
        .anyMatch(
            name ->
                late.feeding(name, mapping) != null || !late.unchecked(name, mapping).isEmpty());
  }

  /** Whether only its source can clear it. This needs none. */
  boolean suspects(Change match) {
    return match.action() == Action.PUT && match.version().fields() < allCompleteSince;
  }

  /** Why a job must leave this match alone, or null if it need not. This needs its source. */
  @Nullable ApiException refusalOf(Change match) {
    try {
      String field = suspects(match) ? unindexedIn(match) : null;
      return field == null || Matches.includes(query, match, mapping)
          ? null
          : refusal(match, "has a value that [%s] lacks".formatted(field), "run");
    } catch (InvalidValueException _) {
      return refusal(match, "has a value that does not fit that field", "correct it, run");
    }
  }

  private static ApiException refusal(Change match, String fault, String remedy) {
    return new ApiException(
        400,
        REFUSAL,
        "[%s] is left alone, since it is older than a field by which the query excludes, and %s: %s _update_by_query on its index, and send this again"
            .formatted(match.key().id(), fault, remedy));
  }

  /** A field that would have more of its values if it were indexed now. */
  private @Nullable String unindexedIn(Change match) {
    int added = match.version().fields();
    Map<String, Integer> now = valuesOf(match, parser);
    now.keySet().removeIf(name -> completeSince.getOrDefault(name, 0) <= added);
    if (!now.isEmpty()) {
      now.entrySet().removeAll(valuesOf(match, parserOf(mapping.asOf(added))).entrySet());
    }
    return now.keySet().stream().sorted().findFirst().orElse(null);
  }

  private static Map<String, Integer> valuesOf(Change match, SourceParser parser) {
    var counts = new ValueCounts(new HashMap<>());
    parser.parse(match.body(), counts);
    return counts.byField;
  }

  private SourceParser parserOf(Mapping stage) {
    return new SourceParser(stage, field -> completeSince.containsKey(field.name()));
  }

  private int completeSince(Field field) {
    return mapping.declared().stream()
        .filter(each -> each.name().equals(field.name()) || each.copyTo().contains(field.path()))
        .mapToInt(each -> mapping.added().indexOf(each.name()) + 1)
        .max()
        .orElse(0);
  }
}
