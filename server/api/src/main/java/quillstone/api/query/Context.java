package quillstone.api.query;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalyzerSpec;
import quillstone.api.input.Options;
import quillstone.api.mapping.NamedAnalyzers;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.Fields.Leniency;
import quillstone.http.Values;
import quillstone.model.schema.DateFormat;
import quillstone.model.schema.Mapping;

/**
 * What all clauses of one request share.
 *
 * @param reading gives a field as the clause at hand reads its text
 */
record Context(
    Mapping mapping,
    FieldExpansion expansion,
    TextQueries text,
    DateMath dates,
    RegularExpressions regexps,
    UnaryOperator<Mapping.Field> reading) {
  static final int MAX_SLOP = 1_000_000;

  /** Some clients send these with any clause of words, where they may change nothing. */
  private static final List<String> IDLE_OPTIONS =
      List.of(
          "fuzzy_max_expansions",
          "fuzzy_prefix_length",
          "fuzzy_transpositions",
          "max_expansions",
          "prefix_length");

  Context(Mapping mapping, long nowMillis, RegularExpressions regexps) {
    this(mapping, new FieldExpansion(mapping), nowMillis, regexps);
  }

  private Context(
      Mapping mapping, FieldExpansion expansion, long nowMillis, RegularExpressions regexps) {
    this(
        mapping,
        expansion,
        new TextQueries(expansion),
        new DateMath(DateFormat.DEFAULT, ZoneOffset.UTC, nowMillis, /* periods= */ false),
        regexps,
        UnaryOperator.identity());
  }

  /** The fields that a clause names, or all. With all of them it is lenient by default. */
  Fields fields(List<String> specs, Values options) {
    List<String> named = specs.isEmpty() ? defaultFields() : specs;
    boolean all = false;
    for (String spec : named) {
      all |= spec.equals("*") || spec.startsWith("*^");
    }
    // The setting may be older than some of its fields.
    return Fields.matching(
        specs.isEmpty() && !all ? allowingUnmapped() : this,
        named,
        leniency(options.flag("lenient", all), all || specs.isEmpty()));
  }

  private static Leniency leniency(boolean lenient, boolean byDefault) {
    return lenient && byDefault ? Leniency.BY_DEFAULT : Leniency.asked(lenient);
  }

  /**
   * As {@link #fields}, for a query string: there a repeat with no boost leaves the boost alone.
   */
  Fields queryStringFields(List<String> specs, Values options) {
    var boostedLast = new ArrayList<>(specs);
    boostedLast.sort((a, b) -> Boolean.compare(a.contains("^"), b.contains("^")));
    return fields(boostedLast, options);
  }

  /** What a search box searches. A field that cannot hold a word is passed over. */
  Fields boxFields() {
    List<String> named = defaultFields();
    return Fields.matching(named.contains("*") ? this : allowingUnmapped(), named, Leniency.TYPED);
  }

  /** The same, where a name that the mapping lacks is a field that no document has. */
  Context allowingUnmapped() {
    return new Context(mapping.allowingUnmapped(), expansion, text, dates, regexps, reading);
  }

  /** The same, where text fields read a query by the analyzers that a clause names. */
  Context analyzedBy(Values options) {
    AnalyzerSpec ofWords = analyzer(options, "analyzer");
    AnalyzerSpec ofQuotes = analyzer(options, "quote_analyzer");
    if (ofWords == null && ofQuotes == null) {
      return this;
    }
    AnalyzerSpec ofPhrases = ofQuotes == null ? ofWords : ofQuotes;
    return new Context(
        mapping,
        expansion,
        text,
        dates,
        regexps,
        field ->
            field.type() != Mapping.Type.TEXT
                ? field
                : field.withAnalysis(
                    field.analysis(),
                    field.analyzer(),
                    ofWords == null ? field.searchAnalyzer() : ofWords,
                    ofPhrases));
  }

  private @Nullable AnalyzerSpec analyzer(Values options, String key) {
    String name = QueryLimits.shortOption(options, key);
    // The union of several indices has no settings, and each of them reads the query again.
    return name == null || expansion.indexNames().equals(List.of(""))
        ? null
        : NamedAnalyzers.of(mapping, name);
  }

  /** What a clause searches that names no field. */
  List<String> defaultFields() {
    return defaultFieldsOf(mapping);
  }

  static List<String> defaultFieldsOf(Mapping mapping) {
    List<String> named = mapping.rules().defaultFields();
    return named.isEmpty() ? List.of("*") : named;
  }

  /** For a name or pattern that fits no field. Throws unless it is to be ignored. */
  void takeAsEmpty(String name) {
    UnmappedFields.requireIgnored(mapping, name);
    expansion.noteOpen(name);
    // To search all fields where there are none is no slip.
    if (!name.equals("*") || !mapping.fields().isEmpty()) {
      dropped().missing(name);
    }
  }

  DroppedClauses dropped() {
    return expansion.dropped();
  }

  RangeFaults ranges() {
    return new RangeFaults(mapping, dropped());
  }

  static String quoteSuffix(Values options) {
    return Objects.requireNonNullElse(QueryLimits.shortOption(options, "quote_field_suffix"), "");
  }

  static boolean isAnd(Values options, String name) {
    return options.choice(name, "or", "and").equals("and");
  }

  /** Reads what every clause of words may have, before that clause is built. */
  void beginWords(Options options) {
    text.readSynonymsAsPhrases(options.flag("auto_generate_synonyms_phrase_query", true));
    IDLE_OPTIONS.forEach(options::node);
  }
}
