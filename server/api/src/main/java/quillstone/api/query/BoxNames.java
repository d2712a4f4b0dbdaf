package quillstone.api.query;

import java.util.List;
import java.util.stream.Stream;
import quillstone.model.schema.Mapping;

/**
 * What the mapping says of a name before a colon in a search box.
 *
 * @param searched what is a field in any index of the request is one in all of them
 */
record BoxNames(Context context, Mapping searched) {
  static final String TITLE = "title";

  /** Whether it is a field, an alias of one, an object above either, or a pattern that fits. */
  boolean isMapped(String name) {
    if (name.contains("*")) {
      return name.codePoints().anyMatch(Character::isLetter) && !fitting(name).isEmpty();
    }
    String within = name + ".";
    return mappings()
        .flatMap(
            each ->
                Stream.concat(
                    each.declared().stream().map(Mapping.Field::name),
                    each.rules().aliases().keySet().stream()))
        .anyMatch(known -> known.equals(name) || known.startsWith(within));
  }

  /** Whether its values are cut into words. Otherwise each of their signs counts. */
  boolean holdsText(String name) {
    return fieldsOf(name).anyMatch(field -> field.type() == Mapping.Type.TEXT);
  }

  /** Whether a pattern fits a keyword as well, which would read a sign otherwise. */
  boolean holdsTextAndKeywords(String name) {
    return holdsText(name)
        && fieldsOf(name).anyMatch(field -> field.type() == Mapping.Type.KEYWORD);
  }

  /** Another index's field of that name counts only where this one has none. */
  private Stream<Mapping.Field> fieldsOf(String name) {
    return name.contains("*")
        ? fitting(name).stream()
        : mappings().flatMap(each -> Stream.ofNullable(each.field(name))).limit(1);
  }

  boolean hasTitle() {
    Mapping.Field title = context.mapping().field(TITLE);
    return title != null && title.type() == Mapping.Type.TEXT;
  }

  /** For a name that is searched as text, but may as well be a slip. */
  void reportMissing(String name) {
    context.dropped().missing(name);
  }

  /** Whether the whole search box is excluded. */
  boolean isInExclusion() {
    return context.dropped().isInExclusion();
  }

  /** For what is searched as text, but may have been meant as a condition on a field. */
  void reportDoubt(String fault) {
    context.dropped().unfit(fault);
  }

  private List<Mapping.Field> fitting(String pattern) {
    return context.expansion().fitting(pattern);
  }

  private Stream<Mapping> mappings() {
    return Stream.of(context.mapping(), searched);
  }
}
