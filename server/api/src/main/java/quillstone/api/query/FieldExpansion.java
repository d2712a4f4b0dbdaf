package quillstone.api.query;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.http.ApiException;
import quillstone.model.schema.Glob;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/**
 * Counts what one request comes to once each clause is made for each of its fields, and stops it
 * before that is built. A short body can name a thousand fields a thousand times.
 */
public final class FieldExpansion {
  /** Most of these may yet be dropped, as repeats or as values that their fields cannot hold. */
  static final int MAX_CLAUSES = 65_536;

  private static final long MAX_CHARS = 16_000_000;
  private static final int MAX_PATTERNS = 4096;

  private static final int MAX_RULES = 2048;

  private static final int MAX_REGEXPS = 32;

  private final Mapping mapping;
  private final Set<String> regexps = new HashSet<>();
  private final DroppedClauses dropped = new DroppedClauses();
  private final Set<String> openNames = new LinkedHashSet<>();
  private int fieldsAtHand = 1;
  private @Nullable Set<Field> sparingAllBut;
  private Supplier<List<String>> indexNames = List::of;
  private int rules;
  private int clauses;
  private long chars;
  private int patterns;

  public FieldExpansion(Mapping mapping) {
    this.mapping = mapping;
  }

  /** The fields whose names fit a pattern. */
  public List<Field> fitting(String pattern) {
    if (pattern.indexOf('*') < 0) {
      Field field = mapping.field(pattern);
      if (field == null) {
        noteOpen(pattern);
        return List.of();
      }
      return List.of(field);
    }
    if (++patterns > MAX_PATTERNS) {
      throw ApiException.badRequest(
          "a query, or a highlight, may have at most " + MAX_PATTERNS + " patterns of fields");
    }
    noteOpen(pattern);
    var glob = new Glob(pattern);
    List<Field> own =
        mapping.fields().stream()
            .filter(field -> !field.holdsQueries() && glob.matches(field.name()))
            .filter(sparingAllBut == null ? _ -> true : keeping(sparingAllBut))
            .toList();
    return mapping.rules().aliases().isEmpty()
        ? own
        : Stream.concat(own.stream(), aliasesFitting(glob).flatMap(it -> fitting(it).stream()))
            .distinct()
            .toList();
  }

  /** An empty field still decides whether a stop word drops out, so one of each kind stays. */
  private static Predicate<Field> keeping(Set<Field> filled) {
    var kinds = new HashSet<List<?>>();
    return field ->
        filled.contains(field)
            || kinds.add(
                Arrays.asList(
                    field.type(),
                    field.analysis(),
                    field.analyzer(),
                    field.searchAnalyzer(),
                    field.quoteAnalyzer()));
  }

  /**
   * For a saved search that later fields have spoilt, and documents with values only in these. Its
   * patterns then spare the other fields, and it passes over any that cannot hold its value.
   */
  void spareAllBut(Set<Field> filled) {
    sparingAllBut = filled;
  }

  boolean isSparing() {
    return sparingAllBut != null;
  }

  /** The same by the names under which an answer shows them, which may be aliases. */
  public Map<String, Field> named(String pattern) {
    var named = new LinkedHashMap<String, Field>();
    if (pattern.indexOf('*') < 0) {
      fitting(pattern).forEach(field -> named.put(pattern, field));
    } else {
      var glob = new Glob(pattern);
      fitting(pattern).stream()
          .filter(it -> glob.matches(it.name()))
          .forEach(it -> named.put(it.name(), it));
      aliasesFitting(glob).forEach(alias -> named.putAll(named(alias)));
    }
    return named;
  }

  private Stream<String> aliasesFitting(Glob glob) {
    return mapping.rules().aliases().keySet().stream().filter(glob::matches);
  }

  /** The index's own name and then its aliases, or none where a query cannot ask for them. */
  List<String> indexNames() {
    return indexNames.get();
  }

  void nameIndex(Supplier<List<String>> names) {
    indexNames = names;
  }

  boolean hasReadPatterns() {
    return patterns > 0;
  }

  /** Notes a pattern or a name that a later field may fit. */
  void noteOpen(String pattern) {
    openNames.add(pattern);
  }

  /** Those since the last call. */
  public List<String> takeOpenNames() {
    List<String> taken = openNames.isEmpty() ? List.of() : List.copyOf(openNames);
    openNames.clear();
    return taken;
  }

  DroppedClauses dropped() {
    return dropped;
  }

  /** For how many fields the latest clause is made. */
  int fieldsAtHand() {
    return fieldsAtHand;
  }

  /** Counts a clause for each of so many fields, with this much text in each. */
  void count(int fields, int textChars) {
    fieldsAtHand = Math.max(1, fields);
    clauses += fields;
    chars += (long) fields * textChars;
    if (clauses > MAX_CLAUSES) {
      throw QueryLimits.tooManyClauses();
    }
    if (chars > MAX_CHARS) {
      throw ApiException.badRequest(
          "a query may have at most "
              + MAX_CHARS
              + " characters, counted once for each field that is searched: name fewer fields");
    }
  }

  /** Counts one part of a proximity query. */
  void countRule() {
    if (++rules > (isSparing() ? MAX_CLAUSES : MAX_RULES)) {
      throw QueryLimits.tooManyClauses();
    }
  }

  /** Counts a regular expression with its flags, unless it has been counted before. */
  void countRegexp(String key) {
    if (regexps.add(key) && regexps.size() > MAX_REGEXPS) {
      throw ApiException.badRequest(
          "a query may have at most " + MAX_REGEXPS + " regular expressions");
    }
  }
}
