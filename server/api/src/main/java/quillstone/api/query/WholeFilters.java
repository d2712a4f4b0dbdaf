package quillstone.api.query;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.NewFields;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.Query;
import quillstone.model.search.QueryDraft;
import quillstone.model.search.QueryLeaves;
import quillstone.model.search.QueryText;
import quillstone.model.search.WordPattern;

/**
 * Makes an alias's filter hold for every document that a shard may rank, even one that is put after
 * the filter was read. So it must rest on no list of the terms or fields that existed until then.
 */
final class WholeFilters {
  private WholeFilters() {}

  /** A filter gives no score, so each shard can match all the terms that fit a word by itself. */
  static Query withoutLists(Query filter, Mapping mapping) {
    return QueryLeaves.changed(filter, leaf -> unlisted(leaf, mapping));
  }

  private static Query unlisted(Query leaf, Mapping mapping) {
    return switch (leaf) {
      case Query.Draft(QueryDraft.Variants(WordPattern pattern)) -> anyTerm(pattern);
      case Query.Draft(QueryDraft.OpenPhrase(Query.Phrase phrase, WordPattern ending)) -> {
        Field field = requireNonNull(mapping.field(phrase.field()));
        var words = new ArrayList<Query>();
        phrase.terms().forEach(term -> words.add(new Query.Term(field.name(), term)));
        words.set(words.size() - 1, new Query.Draft(new QueryDraft.Variants(ending)));
        ProximityRule row = ProximityRules.row(field, words, phrase.positions());
        yield unlisted(
            phrase.slop() == 0
                ? ProximityRules.query(field, row)
                : ProximityRules.sloppy(field, row, phrase.slop()),
            mapping);
      }
      case Query.Draft(QueryDraft.OpenProximity(Query.Proximity open)) ->
          new Query.Proximity(
              open.field(),
              ProximityRule.withExpandedWords(open.rule(), WholeFilters::anyTermApart),
              open.spans(),
              open.idf());
      default -> leaf;
    };
  }

  /** A prefix is cut into the named terms that it fits, and the ranges of terms around those. */
  private static List<Query> anyTermApart(WordPattern pattern, List<Query.Term> named) {
    List<Query.Term> fitting =
        named.stream()
            .filter(
                term ->
                    pattern.edits() == WordPattern.PREFIX && term.text().startsWith(pattern.text()))
            .sorted(Comparator.comparing(term -> new BytesRef(term.text())))
            .toList();
    if (fitting.isEmpty()) {
      return List.of(anyTerm(pattern));
    }
    var choices = new ArrayList<Query>(fitting);
    String from = pattern.text();
    boolean included = true;
    for (Query.Term term : fitting) {
      if (!term.text().equals(from)) {
        choices.add(new Query.TermRange(pattern.field(), from, included, term.text(), false));
      }
      from = term.text();
      included = false;
    }
    String last = pattern.text() + Character.toString(Character.MAX_CODE_POINT);
    choices.add(new Query.TermRange(pattern.field(), from, false, last, true));
    return choices;
  }

  private static Query anyTerm(WordPattern pattern) {
    return pattern.edits() == WordPattern.PREFIX
        ? new Query.Wildcard(pattern.field(), pattern.text().replaceAll("[*?\\\\]", "\\\\$0") + "*")
        : new Query.Fuzzy(pattern);
  }

  /**
   * It goes by the fields that documents have brought since, too, where it has a pattern, an object
   * or a name of no field. Only a search that runs beside their puts meets one.
   */
  static Query withNewFields(Query filter, String json, Context context) {
    List<String> open = context.expansion().takeOpenNames();
    if (open.isEmpty() || filter instanceof Query.MatchNone) {
      return filter;
    }
    Mapping mapping = context.mapping();
    Set<String> excluding = Exclusions.of(filter);
    var fields = new FieldExpansion(mapping);
    List<String> hiding =
        open.stream()
            .filter(
                pattern ->
                    fields.fitting(pattern).stream().map(Field::name).anyMatch(excluding::contains))
            .toList();
    var text =
        new QueryText(
            QueryText.Kind.FILTER, json, context.dates().nowMillis(), List.of(), List.of());
    int known = mapping.added().size();
    Query widened = OpenNames.widened(filter, new NewFields(known, open), text);
    return hiding.isEmpty()
        ? widened
        : OpenNames.narrowed(widened, new NewFields(known, hiding), text);
  }
}
