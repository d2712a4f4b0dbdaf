package quillstone.node.practice;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;

/** Writes documents of the default mapping, in no language. Not thread-safe. */
final class MadeUpArchive {
  private static final int VOCABULARY = 20_000;
  private static final String CONSONANTS = "tnsrldcmpbgv";
  private static final String VOWELS = "eaoiu";
  private static final List<String> KINDS = List.of("news", "filing", "book", "report");
  private static final int SOURCES = 200;
  private static final int DAYS = 20_000;

  // Some documents are copies of a few forms, so that many tie.
  private static final int FORM_ONE_IN = 5;
  private static final int FORMS = 6;

  private final SplittableRandom random;

  MadeUpArchive(SplittableRandom random) {
    this.random = random;
  }

  String source() {
    SplittableRandom prose =
        random.nextInt(FORM_ONE_IN) == 0 ? new SplittableRandom(random.nextInt(FORMS)) : random;
    var json = new StringBuilder("{\"title\":\"");
    append(json, prose, prose.nextInt(2, 12));
    json.append("\",\"body\":\"");
    append(
        json, prose, 8 + prose.nextInt(8 << (prose.nextInt(200) == 0 ? 10 : prose.nextInt(1, 7))));
    append(json, random, 3);
    return json.append("\",\"kind\":\"")
        .append(KINDS.get(zipf(random, KINDS.size() + 1) - 1))
        .append("\",\"source\":\"s")
        .append(zipf(random, SOURCES))
        .append("\",\"published\":\"")
        .append(LocalDate.ofEpochDay(random.nextInt(DAYS)))
        .append("\"}")
        .toString();
  }

  private static void append(StringBuilder text, SplittableRandom prose, int words) {
    for (int i = 0; i < words; i++) {
      int start = text.length();
      int rank = zipf(prose, VOCABULARY);
      for (int rest = rank; rest > 0; rest /= CONSONANTS.length()) {
        text.append(CONSONANTS.charAt(rest % CONSONANTS.length()));
        text.append(VOWELS.charAt(rest % VOWELS.length()));
      }
      if (rank % 7 == 0) {
        text.setCharAt(start, Character.toUpperCase(text.charAt(start)));
      }
      text.append(
          switch (prose.nextInt(400)) {
            case 0 -> "é ";
            case 1 -> "'s ";
            case 2 -> "-" + rank + " ";
            case 3, 4 -> ".\\n";
            default -> rank % 11 == 0 ? ". " : rank % 13 == 0 ? ", " : " ";
          });
    }
  }

  /** From 1 to below the limit. */
  private static int zipf(SplittableRandom random, int limit) {
    return (int) Math.pow(limit, random.nextDouble());
  }
}
