package quillstone.model.schema;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import quillstone.model.schema.Mapping.Field;

/** A mapping's fields, which can also be found by name. It never changes. */
final class FieldList extends AbstractList<Field> implements RandomAccess {
  /** A node decodes every mapping anew at each change of the catalog, and its parts keep them. */
  private static final Interner<FieldList> IN_USE = Interner.newWeakInterner();

  private final List<Field> fields;
  private final Map<String, Integer> numbers = new HashMap<>();

  private FieldList(List<Field> fields) {
    this.fields = List.copyOf(fields);
    for (int number = 0; number < fields.size(); number++) {
      numbers.put(fields.get(number).name(), number);
    }
  }

  static FieldList of(List<Field> fields) {
    return fields instanceof FieldList known ? known : IN_USE.intern(new FieldList(fields));
  }

  int numberOf(String name) {
    return numbers.getOrDefault(name, -1);
  }

  @Override
  public Field get(int number) {
    return fields.get(number);
  }

  @Override
  public int size() {
    return fields.size();
  }
}
