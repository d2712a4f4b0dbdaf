package quillstone.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.Mapping.Field;
import quillstone.model.search.Query;

/** Reads one {@code more_like_this}, which comes to the {@link TellingTerms} of its examples. */
final class MoreLikeThis {
  /** OpenSearch reads no more of a text. */
  private static final int MAX_TEXT_WORDS = 5000;

  /** What is liked, or what is not. An id may lack its document. */
  private record Examples(List<String> texts, List<String> ids, List<LikedDocument> documents) {}

  private final Context context;
  private final LikenessSource source;
  private final TellingTerms.Rules rules;
  private final @Nullable String minimum;
  private final boolean includesLiked;
  private final List<Field> fields;
  private final Examples liked;
  private final Examples disliked;

  MoreLikeThis(Context context, Options options, LikenessSource source) {
    this.context = context;
    this.source = source;
    rules = TellingTerms.Rules.of(options);
    minimum = Queries.minimumOf(options);
    includesLiked = options.flag("include", false);
    fields = fields(context, options);
    liked = examples(options, "like", source);
    disliked = examples(options, "unlike", source);
    if (liked.texts.isEmpty() && liked.ids.isEmpty()) {
      throw ApiException.badRequest("[more_like_this] needs a text or a document to [like]");
    }
    if (options.node("fields") == null && liked.texts.size() + disliked.texts.size() > 0) {
      throw ApiException.badRequest("[more_like_this] needs [fields] to analyze a text");
    }
  }

  private static List<Field> fields(Context context, Options options) {
    List<String> names = options.node("fields") == null ? List.of("*") : options.texts("fields");
    if (names.isEmpty() || names.stream().anyMatch(name -> name.contains("^"))) {
      throw ApiException.badRequest("[fields] of [more_like_this] must name some, with no boosts");
    }
    boolean strict = options.flag("fail_on_unsupported_field", true);
    var fields = new ArrayList<Field>();
    for (Field field : Fields.matching(context, names, Fields.Leniency.NONE).boosts().keySet()) {
      if (field.type().isTextual() && !field.equals(Fields.ID)) {
        fields.add(field);
      } else if (strict && names.contains(field.name())) {
        throw ApiException.badRequest(
            "[more_like_this] needs text or keyword fields, not [" + field.name() + "]");
      }
    }
    return fields;
  }

  private static Examples examples(Options options, String key, LikenessSource source) {
    var examples = new Examples(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (JsonNode node : options.nodes(key)) {
      if (node.isValueNode() && !node.isNull()) {
        examples.texts.add(node.asText());
        continue;
      }
      Options item = Options.of(key, node);
      String index = item.text("_index");
      var _ = item.text("_id");
      String routing = Names.routing(item.text("routing"), null);
      item.finish();
      examples.ids.add(item.required("_id"));
      LikedDocument found = source.document(index, examples.ids.getLast());
      if (found != null && found.answersTo(routing)) {
        examples.documents.add(found);
      }
    }
    return examples;
  }

  /** Null while the source does not know enough. */
  @Nullable Query build() {
    context.expansion().count(fields.size(), 1 + liked.ids.size() + disliked.ids.size());
    List<TellingTerms> ofDocuments = fields.stream().map(this::inDocuments).toList();
    List<TellingTerms> ofTexts = fields.isEmpty() ? List.of() : List.of(inTexts());
    var candidates = new LinkedHashSet<Query.Term>();
    for (List<TellingTerms> some : List.of(ofDocuments, ofTexts)) {
      some.stream()
          .flatMap(TellingTerms::candidates)
          .forEach(
              term -> {
                context.expansion().count(1, 0);
                candidates.add(term);
              });
    }
    LikenessSource.Counts counts = source.counts(candidates);
    if (counts == null) {
      var _ = enoughOf(List.of());
      return null;
    }
    var alternatives = new ArrayList<Query>();
    for (List<TellingTerms> some : List.of(ofDocuments, ofTexts)) {
      List<Query> chosen = some.stream().flatMap(each -> each.choose(counts).stream()).toList();
      if (!chosen.isEmpty()) {
        alternatives.add(enoughOf(chosen));
      }
    }
    List<Query> excluded =
        includesLiked || liked.ids.isEmpty() ? List.of() : List.of(ValueQueries.ids(liked.ids));
    Query query =
        alternatives.isEmpty()
            ? Queries.NONE
            : new Query.Bool(List.of(), alternatives, List.of(), excluded, 0);
    source.chose(query);
    return query;
  }

  private Query enoughOf(List<Query> terms) {
    var any = new Query.Bool(List.of(), terms, List.of(), List.of(), 0);
    return Queries.withMinimum(any, minimum == null ? "30%" : minimum);
  }

  private TellingTerms inDocuments(Field field) {
    var terms = new TellingTerms(rules, List.of(field.name()));
    Predicate<String> counts = countsIn(field);
    for (LikedDocument document : liked.documents) {
      for (var word : document.frequencies(field.name(), context.expansion()).entrySet()) {
        if (counts.test(word.getKey())) {
          terms.add(word.getKey(), word.getValue());
        }
      }
    }
    return terms;
  }

  private TellingTerms inTexts() {
    var terms = new TellingTerms(rules, fields.stream().map(Field::name).toList());
    Predicate<String> counts = countsIn(fields.getFirst());
    for (String text : liked.texts) {
      wordsOf(text).stream().filter(counts).forEach(word -> terms.add(word, 1));
    }
    return terms;
  }

  /** Whether a term is neither disliked nor a stop word. */
  private Predicate<String> countsIn(Field field) {
    Set<String> unwanted = dislikedIn(field);
    Set<String> stopped = rules.stopWords().in(field, context.expansion());
    return word -> !unwanted.contains(word) && !stopped.contains(word);
  }

  private Set<String> dislikedIn(Field field) {
    var words = new HashSet<String>();
    for (LikedDocument document : disliked.documents) {
      words.addAll(document.frequencies(field.name(), context.expansion()).keySet());
    }
    if (field.equals(fields.getFirst())) {
      disliked.texts.forEach(text -> words.addAll(wordsOf(text)));
    }
    return words;
  }

  /** As in OpenSearch, only the first field analyzes a text. */
  private List<String> wordsOf(String text) {
    Field field = fields.getFirst();
    context.expansion().count(1, text.length());
    return field.type() == Mapping.Type.TEXT
        ? TextQueries.tokens(field, Analyzers.ofQueries(field), text, MAX_TEXT_WORDS).stream()
            .map(Analyzers.Token::term)
            .toList()
        : List.of(Analyzers.exactForm(field, text));
  }
}
