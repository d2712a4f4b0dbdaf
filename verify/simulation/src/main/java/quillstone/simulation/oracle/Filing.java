package quillstone.simulation.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import quillstone.api.document.Receipt;
import quillstone.model.document.Write;
import quillstone.model.search.Query;

/**
 * The documents of a run. All have the same length, so on any statistics a search for {@link #WORD}
 * ranks them by how often they hold it, and the oracle knows the order without any BM25.
 */
public final class Filing {
  public static final int WORDS = 3;
  public static final Query WORD = new Query.Term("body", "x");

  private Filing() {}

  /** A source that no other serial number gives, even once a disk has flipped a bit of it. */
  public static byte[] source(int serial, int occurrences) {
    String body = "x ".repeat(occurrences) + "z ".repeat(WORDS - occurrences);
    return ("{\"n\":" + serial + serial % 9 + ",\"body\":\"" + body + "\"}").getBytes(UTF_8);
  }

  /** A takedown whose receipt no other serial number gives. */
  public static Write takedown(String id, int serial) {
    return new Receipt(Instant.EPOCH, "order " + serial, "", null).takedown(id);
  }

  /** Higher is better, and 0 is no match. The query is {@link #WORD} or matches all. */
  static int merit(Query query, byte[] source) {
    if (!query.equals(WORD)) {
      return 1;
    }
    int occurrences = 0;
    for (byte letter : source) {
      occurrences += letter == 'x' ? 1 : 0;
    }
    return occurrences;
  }
}
