package quillstone.index.analysis;

import org.jspecify.annotations.Nullable;

/** One document's fields, by their places in the mapping. Nothing in it changes once it is made. */
public final class AnalyzedDocument {
  /** The values of one field. */
  public sealed interface Field permits TokenList, Numbers {
    /** How many terms, different keywords or numbers it has. */
    int length();
  }

  /** A date or number field, with its values in ascending order, and every copy of each. */
  public record Numbers(long[] values) implements Field {
    @Override
    public int length() {
      return values.length;
    }
  }

  /** A document with no value in any field. */
  public static final AnalyzedDocument EMPTY = new AnalyzedDocument(new Field[0]);

  private final @Nullable Field[] fields;

  AnalyzedDocument(@Nullable Field[] fields) {
    this.fields = fields;
  }

  /** Null if the document has no value there. */
  public @Nullable Field field(int number) {
    return number < fields.length ? fields[number] : null;
  }
}
