package quillstone.checker.load;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import quillstone.checker.history.Search;
import quillstone.checker.history.Write;

/**
 * The ids, words and documents of one run. All start with its tag, so a run can share a cluster
 * with other documents and with earlier runs.
 */
record Documents(String tag) {
  static final int SECRET_LENGTH = 12;

  private static final List<String> COLOURS = List.of("red", "green", "blue");
  private static final int FIRST_ID = 200_000_000;

  /** Ids are equally long, and so sort as their keys do. */
  String id(int key) {
    return tag + "-" + (FIRST_ID + key);
  }

  boolean owns(String id) {
    return id.startsWith(tag + "-");
  }

  int keyOf(String id) {
    if (!owns(id)) {
      throw new IllegalArgumentException("No client wrote the id " + id);
    }
    return Integer.parseInt(id.substring(tag.length() + 1)) - FIRST_ID;
  }

  /** The word that is in every version of the {@code span} documents around a key. */
  String word(int key, int span) {
    return tag + span + "x" + key / span;
  }

  /** Fits any {@link #word}, {@link #colour} or {@link #label}, and no id. */
  Pattern words() {
    return Pattern.compile(tag + "[0-9a-z]");
  }

  /** Ends a phrase that the documents around a key have while they are of that colour. */
  String phrase(int key, int span, int colour) {
    String word = word(key, span) + "p";
    return word + " " + (colour == Search.ANY_COLOUR ? word + "q" : word + "q " + colour(colour));
  }

  String colour(int colour) {
    return tag + COLOURS.get(colour);
  }

  /** Names a write: a put's title, first word and facet value, or a takedown's reason. */
  String label(int key, long write) {
    return tag + "k" + key + "w" + write;
  }

  int keyOfLabel(String label) {
    return Integer.parseInt(label.substring(tag.length() + 1, label.lastIndexOf('w')));
  }

  long writeOfLabel(String label) {
    return Long.parseLong(label.substring(label.lastIndexOf('w') + 1));
  }

  /** A word that every version of a document has, and no other document. */
  static String secret(int key) {
    var letters = new StringBuilder();
    new SplittableRandom(key).ints(SECRET_LENGTH, 'k', 'z' + 1).forEach(letters::appendCodePoint);
    return letters.toString();
  }

  String body(int key, long write) {
    var body = new StringBuilder(label(key, write));
    for (int span : List.of(1, Search.NARROW, Search.WIDE)) {
      body.repeat(" " + word(key, span), Write.weight(write));
      body.repeat(" " + tag, Write.MAX_WEIGHT - Write.weight(write));
      body.append(' ').append(phrase(key, span, Write.colour(write)));
    }
    return body.append(' ').append(secret(key)).toString();
  }

  ObjectNode source(int key, long write) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("title", label(key, write))
        .put("body", body(key, write))
        .put("kind", colour(Write.colour(write)))
        .put("source", label(key, write))
        .put("published", Write.year(write) + "-01-01");
  }
}
