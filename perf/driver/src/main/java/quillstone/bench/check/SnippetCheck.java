package quillstone.bench.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import quillstone.bench.check.SearchAnswer.Hit;
import quillstone.bench.workload.Clause;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.TextQuery;
import quillstone.model.schema.Analyzers;

/** Holds a hit's snippets against its text. Which passages are the best is left to the server. */
final class SnippetCheck {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern MARKED = Pattern.compile("<em>(.*?)</em>", Pattern.DOTALL);

  private SnippetCheck() {}

  /**
   * What is wrong, if anything.
   *
   * @param due whether the hit must have a snippet, as it would not match without its body
   */
  static Optional<String> problem(Hit hit, TextQuery query, Corpus corpus, boolean due) {
    if (hit.snippets().isEmpty()) {
      return due ? Optional.of("has no snippet") : Optional.empty();
    }
    String body = bodyOf(corpus.source(hit.number(), hit.revision()));
    for (String snippet : hit.snippets()) {
      if (!body.contains(MARKED.matcher(snippet).replaceAll("$1"))) {
        return Optional.of("has a snippet that is not from this version");
      }
      if (!MARKED.matcher(snippet).results().allMatch(mark -> isAskedFor(mark, query, corpus))) {
        return Optional.of("marks a word that was not asked for");
      }
    }
    return Optional.empty();
  }

  /** One mark may span a whole phrase, so only its first word must be the query's. */
  private static boolean isAskedFor(MatchResult mark, TextQuery query, Corpus corpus) {
    return Analyzers.tokens(corpus.analysis(), mark.group(1), 1).stream()
        .anyMatch(
            token ->
                query.clauses().stream()
                    .filter(clause -> clause.occur() != Clause.Occur.MUST_NOT)
                    .flatMap(clause -> clause.alternatives().stream())
                    .anyMatch(part -> holds(part, token.term())));
  }

  private static boolean holds(Clause.Part part, String term) {
    boolean prefix = part.match() == Clause.Match.PREFIX;
    return part.words().stream()
        .anyMatch(word -> prefix ? term.startsWith(word.text()) : term.equals(word.text()));
  }

  private static String bodyOf(byte[] source) {
    try {
      return JSON.readTree(source).path("body").asText();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
