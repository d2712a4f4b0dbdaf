package quillstone.model.search;

import java.util.List;
import quillstone.model.schema.Glob;
import quillstone.model.schema.Mapping;

/**
 * The fields that a request would have used, if its mapping had had them.
 *
 * @param known how many fields had been added to that mapping
 * @param patterns the request's patterns of fields, and its names that stood for none
 */
public record NewFields(int known, List<String> patterns) {
  /** Those of a later mapping. As a rule there is none. */
  public List<String> in(Mapping later) {
    return later.added().size() <= known
        ? List.of()
        : later.added().stream()
            .skip(known)
            .filter(name -> patterns.stream().anyMatch(pattern -> Glob.matches(pattern, name)))
            .toList();
  }
}
