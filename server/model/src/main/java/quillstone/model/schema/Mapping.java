package quillstone.model.schema;

import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.FoldingAnalyzer;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * The indexed fields, and BM25's parameters.
 *
 * <p>A field's number is its place in the list, and a field says all about itself, down to where it
 * is copied. So fields can be appended without changing the earlier ones.
 *
 * @param disabled paths that are declared and not indexed: a search may name them, or what is in
 *     them
 * @param allowsUnmapped whether a search may name any field that is not indexed
 * @param unindexed fields whose values are checked and copied, but which a search may not name
 * @param analysisSettings the JSON that defines analyzers and their parts by name, or empty
 * @param added the names of the fields, indexed or not, that came after the collection's creation,
 *     in order
 * @param fieldRules null for {@link FieldRules#NONE}
 * @param sort what orders the documents within each shard, or empty to leave that to the node
 */
public record Mapping(
    List<Field> fields,
    float k1,
    float b,
    @Added(1) List<String> disabled,
    @Added(2) boolean allowsUnmapped,
    @Added(3) List<Field> unindexed,
    @Added(4) String analysisSettings,
    @Added(5) List<String> added,
    @Added(6) @Nullable FieldRules fieldRules,
    @Added(20) List<Sort> sort) {
  /** Archives write 19200105 for a day. No whole second has that form in epoch milliseconds. */
  private static final String PUBLISHED_FORMAT =
      "strict_date_optional_time||yyyyMMdd||yyyyMMddHHmmss||epoch_millis";

  private static final Pattern FIELD_NAME = Pattern.compile("[^_.*^][^.*^]*+(?:\\.[^.*^]++)*+");

  /** The fields of a cluster's first collection, if that is given no mapping. */
  public static final Mapping DEFAULT =
      new Mapping(
          List.of(
              new Field("title", "title", Type.TEXT, Analysis.FOLDED),
              new Field("body", "body", Type.TEXT, Analysis.FOLDED),
              Field.of("kind", Type.KEYWORD),
              Field.of("source", Type.KEYWORD),
              Field.of("published", Type.DATE).withFormat(PUBLISHED_FORMAT)),
          1.2f,
          0.75f);

  /** How a field is indexed. Dates are epoch milliseconds, and doubles are sortable longs. */
  public enum Type {
    @Tag(0)
    TEXT,
    @Tag(1)
    KEYWORD,
    @Tag(2)
    DATE,
    @Tag(3)
    LONG,
    @Tag(4)
    DOUBLE,
    /** 0 or 1. */
    @Tag(5)
    BOOLEAN,
    /** Epoch nanoseconds. */
    @Tag(6)
    DATE_NANOS;

    public boolean isDate() {
      return this == DATE || this == DATE_NANOS;
    }

    /** Whether values are terms, rather than numbers. */
    public boolean isTextual() {
      return this == TEXT || this == KEYWORD;
    }
  }

  /** One field of {@code index.sort}. It changes no answer. */
  public record Sort(String field, boolean descending) {}

  /** How text is cut into terms. */
  public enum Analysis {
    @Tag(0)
    STANDARD,
    @Tag(1)
    ENGLISH,
    /** {@link #FOLDED} as release 622e13dd read it. See {@link Readings}. */
    @Tag(2)
    EARLIER_FOLDED,
    /** By the field's own {@link Field#analyzer}. */
    @Tag(3)
    CUSTOM,
    /** See {@link FoldingAnalyzer}. */
    @Tag(4)
    FOLDED,
    /** A keyword whose value is a saved search, and whose terms are a {@link QueryIndexer}'s. */
    @Tag(5)
    QUERY;

    public boolean folds() {
      return this == FOLDED || this == EARLIER_FOLDED;
    }

    /** Whether each word between spaces and signs of ASCII is a term, in lower case. */
    public boolean keepsPlainWords() {
      return this == STANDARD || folds();
    }
  }

  /**
   * One indexed field.
   *
   * @param name what queries call it, such as {@code body.exact}
   * @param path where its values are in the source, such as {@code body}
   * @param ignoreAbove a keyword with more characters than this is stored but not indexed
   * @param format a date's, or empty for the default
   * @param ignoreMalformed whether a value that the type cannot hold is left out, and not refused
   * @param nullValue what is indexed for a null
   * @param copyTo the paths of other fields that index its values too
   * @param leadingWildcards whether it was declared with the type {@code wildcard}
   * @param tuning options that change no answer, as a JSON object. They are only shown again.
   * @param analyzer a text's, if its analysis is custom, or a keyword's normalizer
   * @param searchAnalyzer for queries, if that is another
   * @param quoteAnalyzer for phrases, if that is yet another
   * @param distinctTerms whether a text has each of its terms once, and so knows no positions
   */
  public record Field(
      String name,
      String path,
      Type type,
      Analysis analysis,
      int ignoreAbove,
      @Added(1) String format,
      @Added(2) boolean ignoreMalformed,
      @Added(3) @Nullable String nullValue,
      @Added(4) List<String> copyTo,
      @Added(5) boolean leadingWildcards,
      @Added(6) String tuning,
      @Added(7) @Nullable AnalyzerSpec analyzer,
      @Added(8) @Nullable AnalyzerSpec searchAnalyzer,
      @Added(9) @Nullable AnalyzerSpec quoteAnalyzer,
      @Added(10) boolean distinctTerms) {
    private static final LoadingCache<String, DateFormat> FORMATS =
        Caffeine.newBuilder().executor(Runnable::run).maximumSize(1000).build(DateFormat::of);

    public Field {
      copyTo = List.copyOf(copyTo);
    }

    public Field(String name, String path, Type type, Analysis analysis, int ignoreAbove) {
      this(
          name,
          path,
          type,
          analysis,
          ignoreAbove,
          "",
          false,
          null,
          List.of(),
          false,
          "",
          null,
          null,
          null,
          false);
    }

    public Field(String name, String path, Type type, Analysis analysis) {
      this(name, path, type, analysis, Integer.MAX_VALUE);
    }

    public static Field of(String name, Type type) {
      return new Field(name, name, type, Analysis.STANDARD);
    }

    public Field withFormat(String dateFormat) {
      return new Field(
          name,
          path,
          type,
          analysis,
          ignoreAbove,
          dateFormat,
          ignoreMalformed,
          nullValue,
          copyTo,
          leadingWildcards,
          tuning,
          analyzer,
          searchAnalyzer,
          quoteAnalyzer,
          distinctTerms);
    }

    /** This text field with a custom analyzer. */
    public Field withAnalyzer(AnalyzerSpec custom) {
      return withAnalysis(Analysis.CUSTOM, custom, searchAnalyzer, quoteAnalyzer);
    }

    public Field withAnalysis(
        Analysis other,
        @Nullable AnalyzerSpec own,
        @Nullable AnalyzerSpec ofQueries,
        @Nullable AnalyzerSpec ofPhrases) {
      return new Field(
          name,
          path,
          type,
          other,
          ignoreAbove,
          format,
          ignoreMalformed,
          nullValue,
          copyTo,
          leadingWildcards,
          tuning,
          own,
          ofQueries,
          ofPhrases,
          distinctTerms);
    }

    /** Whether it was declared with the type {@code percolator}. */
    public boolean holdsQueries() {
      return analysis == Analysis.QUERY;
    }

    /** Whether a filter may give it any number of terms at one position. */
    public boolean stacks() {
      return analyzer != null && analyzer.stacks();
    }

    /** Equal for fields that index the same values in the same way. */
    public Field indexing() {
      return new Field(
          path,
          path,
          type,
          analysis,
          ignoreAbove,
          format,
          ignoreMalformed,
          nullValue,
          List.of(),
          false,
          "",
          analyzer,
          null,
          null,
          distinctTerms);
    }

    /** Whether they differ at most in what bears on searches alone. */
    public boolean mayReplace(Field other) {
      return name.equals(other.name)
          && copyTo.equals(other.copyTo)
          && indexing().equals(other.indexing());
    }

    /** How its dates are written, in documents and in requests that name no format. */
    public DateFormat dates() {
      return format.isEmpty() ? DateFormat.DEFAULT : FORMATS.get(format);
    }
  }

  public Mapping {
    fields = FieldList.of(fields);
    unindexed = List.copyOf(unindexed);
    disabled = List.copyOf(disabled);
    added = List.copyOf(added);
    sort = List.copyOf(sort);
    fieldRules = FieldRules.NONE.equals(fieldRules) ? null : fieldRules;
  }

  /** One that leaves the order of documents to the node. */
  public Mapping(
      List<Field> fields,
      float k1,
      float b,
      List<String> disabled,
      boolean allowsUnmapped,
      List<Field> unindexed,
      String analysisSettings,
      List<String> added,
      @Nullable FieldRules fieldRules) {
    this(
        fields,
        k1,
        b,
        disabled,
        allowsUnmapped,
        unindexed,
        analysisSettings,
        added,
        fieldRules,
        List.of());
  }

  /** One that has not grown, and only stores unknown fields. */
  public Mapping(
      List<Field> fields,
      float k1,
      float b,
      List<String> disabled,
      boolean allowsUnmapped,
      List<Field> unindexed,
      String analysisSettings) {
    this(fields, k1, b, disabled, allowsUnmapped, unindexed, analysisSettings, List.of(), null);
  }

  public Mapping(List<Field> fields, float k1, float b) {
    this(fields, k1, b, List.of(), false, List.of(), "");
  }

  public Mapping allowingUnmapped() {
    return new Mapping(
        fields, k1, b, disabled, true, unindexed, analysisSettings, added, fieldRules, sort);
  }

  public Mapping with(FieldRules other) {
    return new Mapping(
        fields, k1, b, disabled, allowsUnmapped, unindexed, analysisSettings, added, other, sort);
  }

  public FieldRules rules() {
    return fieldRules == null ? FieldRules.NONE : fieldRules;
  }

  /** BM25's k1 for the field with this number, which may be negative. */
  public float k1(int field) {
    FieldRules.Similarity own = similarityOf(field);
    return own == null ? k1 : own.k1();
  }

  /** Likewise. */
  public float b(int field) {
    FieldRules.Similarity own = similarityOf(field);
    return own == null ? b : own.b();
  }

  private FieldRules.@Nullable Similarity similarityOf(int field) {
    return fieldRules == null
            || fieldRules.scoredBy().isEmpty()
            || field < 0
            || field >= fields.size()
        ? null
        : fieldRules.similarityOf(fields.get(field).name());
  }

  /** Whether a field may have this name. */
  public static boolean isFieldName(String name) {
    return FIELD_NAME.matcher(name).matches();
  }

  /** With only so many of the fields that were added. */
  public Mapping asOf(int addedCount) {
    if (addedCount == added.size()) {
      return this;
    }
    var later = new HashSet<>(added.subList(addedCount, added.size()));
    Predicate<Field> earlier = field -> !later.contains(field.name());
    return new Mapping(
        fields.stream().filter(earlier).toList(),
        k1,
        b,
        disabled,
        allowsUnmapped,
        unindexed.stream().filter(earlier).toList(),
        analysisSettings,
        added.subList(0, addedCount),
        fieldRules,
        sort);
  }

  /** The same fields, for puts that count up to so many added ones. */
  public Mapping paddedTo(int addedCount) {
    List<String> names =
        Stream.concat(added.stream(), Stream.generate(() -> ""))
            .limit(Math.max(addedCount, added.size()))
            .toList();
    return new Mapping(
        fields,
        k1,
        b,
        disabled,
        allowsUnmapped,
        unindexed,
        analysisSettings,
        names,
        fieldRules,
        sort);
  }

  /** Whether it indexes all that was written under the other one just as that did. */
  public boolean continues(Mapping earlier) {
    int count = earlier.added.size();
    return count <= added.size()
        && added.subList(0, count).equals(earlier.added)
        && k1 == earlier.k1
        && b == earlier.b
        && IntStream.range(0, earlier.fields.size())
            .allMatch(i -> Objects.equals(similarityOf(i), earlier.similarityOf(i)))
        && indexAlike(asOf(count).fields, earlier.fields)
        && indexAlike(asOf(count).unindexed, earlier.unindexed);
  }

  private static boolean indexAlike(List<Field> some, List<Field> others) {
    return some.size() == others.size()
        && IntStream.range(0, some.size()).allMatch(i -> some.get(i).mayReplace(others.get(i)));
  }

  /** The fields, indexed or not. */
  public List<Field> declared() {
    return Stream.concat(fields.stream(), unindexed.stream()).toList();
  }

  /** The field of this name, indexed or not. */
  public @Nullable Field declared(String name) {
    Field indexed = field(name);
    return indexed != null
        ? indexed
        : unindexed.stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
  }

  /** What snippets go by. They come from the source, so their fields need no index. */
  public Mapping asIfAllIndexed() {
    return unindexed.isEmpty()
        ? this
        : new Mapping(
            declared(),
            k1,
            b,
            disabled,
            allowsUnmapped,
            List.of(),
            analysisSettings,
            added,
            fieldRules,
            sort);
  }

  /** For each path of a source, the fields that take its values: its own, and its copies. */
  public Map<String, List<Field>> fieldsByPath() {
    return fieldsByPath(_ -> true);
  }

  /**
   * The same for some of the fields, less the paths that feed none of them. The paths that copy to
   * one target share the list of its fields, so this takes no more heap than the mapping.
   */
  public Map<String, List<Field>> fieldsByPath(Predicate<Field> wanted) {
    List<Field> declared = declared();
    Map<String, List<Field>> own =
        declared.stream().filter(wanted).collect(groupingBy(Field::path));
    var all = new HashMap<>(own);
    for (Field field : declared) {
      if (!field.copyTo().isEmpty()) {
        all.put(
            field.path(),
            JoinedList.of(
                Stream.concat(Stream.of(field.path()), field.copyTo().stream())
                    .map(path -> own.getOrDefault(path, List.of()))
                    .toList()));
      }
    }
    all.values().removeIf(List::isEmpty);
    return all;
  }

  /** Whether a search may name this, though it is not indexed and so matches nothing. */
  public boolean ignores(String name) {
    return allowsUnmapped || disables(name) || awaits(name);
  }

  /** Whether the first document with this field would add it, which shows that none has had it. */
  public boolean awaits(String name) {
    return rules().at(name) == FieldRules.Dynamic.TRUE
        && isFieldName(name.replace('*', 'x'))
        && Stream.concat(fields.stream(), unindexed.stream())
            .noneMatch(field -> name.equals(field.path()) || PathSet.isIn(name, field.path()));
  }

  /** Whether this is, or is inside, an object that is declared and not indexed. */
  public boolean disables(String name) {
    return disabled.stream().anyMatch(path -> name.equals(path) || PathSet.isIn(name, path));
  }

  /** The place in the mapping of the field with this name or alias, or -1. */
  public int numberOf(String name) {
    int number = FieldList.of(fields).numberOf(name);
    String own = number < 0 && fieldRules != null ? fieldRules.aliases().get(name) : null;
    return own == null ? number : FieldList.of(fields).numberOf(own);
  }

  public @Nullable Field field(String name) {
    int number = numberOf(name);
    return number < 0 ? null : fields.get(number);
  }
}
