package quillstone.api.mapping;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;

/** Reads {@code index.sort.field} and {@code index.sort.order}. */
final class SortSettings {
  private static final int MAX_FIELDS = 16;

  private SortSettings() {}

  static List<Mapping.Sort> read(Options settings, List<Field> indexed, List<Field> unindexed) {
    List<String> names = settings.texts("sort.field");
    List<String> orders = settings.texts("sort.order");
    if (names.size() > MAX_FIELDS) {
      throw ApiException.badRequest(
          "[index.sort.field] may name at most " + MAX_FIELDS + " fields");
    }
    if (!List.of("asc", "desc").containsAll(orders)
        || (!orders.isEmpty() && orders.size() != names.size())) {
      throw ApiException.badRequest(
          "[index.sort.order] must have [asc] or [desc] for each field of [index.sort.field]");
    }
    var sort = new ArrayList<Mapping.Sort>();
    for (String name : names) {
      if (Stream.concat(indexed.stream(), unindexed.stream())
          .noneMatch(field -> field.name().equals(name) && field.type() != Mapping.Type.TEXT)) {
        throw ApiException.badRequest(
            "[index.sort.field] names ["
                + name
                + "], which is no keyword, date, number or boolean of the mapping");
      }
      sort.add(new Mapping.Sort(name, !orders.isEmpty() && orders.get(sort.size()).equals("desc")));
    }
    return sort;
  }
}
