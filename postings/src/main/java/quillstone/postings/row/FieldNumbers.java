package quillstone.postings.row;

import java.util.HashMap;
import java.util.Map;
import quillstone.model.schema.Mapping;

/** Rows and dictionaries call a field by its place in the mapping. Immutable. */
public final class FieldNumbers {
  public static final int UNMAPPED = -1;

  private final Mapping mapping;
  private final Map<String, Integer> numbers = new HashMap<>();

  public FieldNumbers(Mapping mapping) {
    this.mapping = mapping;
    mapping.fields().forEach(field -> numbers.put(field.name(), numbers.size()));
  }

  public Mapping mapping() {
    return mapping;
  }

  public int size() {
    return numbers.size();
  }

  /** The field's number, or {@link #UNMAPPED}. */
  public int of(String name) {
    return numbers.getOrDefault(name, UNMAPPED);
  }

  public String name(int field) {
    return mapping.fields().get(field).name();
  }

  public boolean isText(int field) {
    return field != UNMAPPED && type(field) == Mapping.Type.TEXT;
  }

  public boolean isKeyword(int field) {
    return field != UNMAPPED && type(field) == Mapping.Type.KEYWORD;
  }

  public boolean isNumeric(int field) {
    return field != UNMAPPED && !isText(field) && !isKeyword(field);
  }

  private Mapping.Type type(int field) {
    return mapping.fields().get(field).type();
  }
}
