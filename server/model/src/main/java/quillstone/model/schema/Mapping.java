package quillstone.model.schema;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;
import quillstone.model.wire.Tag;

/**
 * The indexed fields, and BM25's parameters.
 *
 * @param disabled paths that are declared and not indexed: a search may name them, or what is in
 *     them
 * @param allowsUnmapped whether a search may name any field that is not indexed
 */
public record Mapping(
    List<Field> fields,
    float k1,
    float b,
    @Added(1) List<String> disabled,
    @Added(2) boolean allowsUnmapped) {
  /** Archives write 19200105 for a day. No whole second has that form in epoch milliseconds. */
  private static final String PUBLISHED_FORMAT =
      "strict_date_optional_time||yyyyMMdd||yyyyMMddHHmmss||epoch_millis";

  /** The fields of a collection that is created with no mapping. */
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
    DOUBLE;

    /** Whether values are terms, rather than numbers. */
    public boolean isTextual() {
      return this == TEXT || this == KEYWORD;
    }
  }

  /** How text is cut into terms. */
  public enum Analysis {
    @Tag(0)
    STANDARD,
    @Tag(1)
    ENGLISH,
    /** See {@link FoldingAnalyzer}. */
    @Tag(2)
    FOLDED;

    /** Whether each word between spaces and signs of ASCII is a term, in lower case. */
    public boolean keepsPlainWords() {
      return this == STANDARD || this == FOLDED;
    }
  }

  /**
   * One indexed field.
   *
   * @param name what queries call it, such as {@code body.exact}
   * @param path where its values are in the source, such as {@code body}
   * @param ignoreAbove a keyword with more characters than this is stored but not indexed
   * @param format a date's, or empty for the default
   */
  public record Field(
      String name,
      String path,
      Type type,
      Analysis analysis,
      int ignoreAbove,
      @Added(1) String format) {
    private static final LoadingCache<String, DateFormat> FORMATS =
        Caffeine.newBuilder().executor(Runnable::run).maximumSize(1000).build(DateFormat::of);

    public Field(String name, String path, Type type, Analysis analysis, int ignoreAbove) {
      this(name, path, type, analysis, ignoreAbove, "");
    }

    public Field(String name, String path, Type type, Analysis analysis) {
      this(name, path, type, analysis, Integer.MAX_VALUE);
    }

    public static Field of(String name, Type type) {
      return new Field(name, name, type, Analysis.STANDARD);
    }

    public Field withFormat(String dateFormat) {
      return new Field(name, path, type, analysis, ignoreAbove, dateFormat);
    }

    /** How its dates are written, in documents and in requests that name no format. */
    public DateFormat dates() {
      return format.isEmpty() ? DateFormat.DEFAULT : FORMATS.get(format);
    }
  }

  public Mapping {
    fields = List.copyOf(fields);
    disabled = List.copyOf(disabled);
  }

  public Mapping(List<Field> fields, float k1, float b) {
    this(fields, k1, b, List.of(), false);
  }

  public Mapping allowingUnmapped() {
    return new Mapping(fields, k1, b, disabled, true);
  }

  /** Whether a search may name this, though it is not indexed and so matches nothing. */
  public boolean ignores(String name) {
    return allowsUnmapped || disables(name);
  }

  /** Whether this is, or is inside, an object that is declared and not indexed. */
  public boolean disables(String name) {
    return disabled.stream().anyMatch(path -> (name + ".").startsWith(path + "."));
  }

  /** The field's place in the mapping, or -1. */
  public int numberOf(String name) {
    int number = fields.size() - 1;
    while (number >= 0 && !fields.get(number).name().equals(name)) {
      number--;
    }
    return number;
  }

  public @Nullable Field field(String name) {
    for (Field field : fields) {
      if (field.name().equals(name)) {
        return field;
      }
    }
    return null;
  }
}
