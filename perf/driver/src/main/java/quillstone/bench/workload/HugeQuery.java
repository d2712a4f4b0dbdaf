package quillstone.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** A query that reads the positions of the commonest words in every document, many times over. */
public final class HugeQuery {
  private static final int PHRASES = 40;
  private static final int WORDS = 8;

  private HugeQuery() {}

  /** The body of a {@code _search} request. */
  public static byte[] requestBody(Corpus corpus) {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("track_total_hits", true);
    var phrases = body.putObject("query").putObject("bool").putArray("should");
    for (int i = 0; i < PHRASES; i++) {
      String text = corpus.word(i % WORDS) + " " + corpus.word(WORDS + i / WORDS);
      phrases
          .addObject()
          .putObject("match_phrase")
          .putObject("body")
          .put("query", text)
          .put("slop", 50);
    }
    return body.toString().getBytes(UTF_8);
  }
}
