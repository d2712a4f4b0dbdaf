package quillstone.bench.workload;

import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Mapping;

/**
 * An endless supply of documents, numbered from 0. Revision 0 is a document as first loaded, and
 * each later one has another title. Safe for any number of threads.
 */
public interface Corpus {
  /** Terms are numbered from the commonest. Those below this are the common words. */
  int COMMON_WORDS = 100;

  static String id(long number) {
    return "d" + number;
  }

  /** The number in an {@link #id}, or -1 if it is not one. */
  static long number(String id) {
    try {
      return id.startsWith("d") ? Math.max(-1, Long.parseLong(id, 1, id.length(), 10)) : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }

  /** The JSON to index, in UTF-8 and on one line. */
  byte[] source(long number, int revision);

  /** The terms and fields of {@link #source}. */
  Document document(long number, int revision);

  /** The title in {@link #source}, at a small part of the cost. */
  String title(long number, int revision);

  /** The date of every revision, as in {@link #document}, at a small part of the cost. */
  @Nullable Integer publishedDay(long number);

  String word(int term);

  /** What makes its terms of its text. */
  default Mapping.Analysis analysis() {
    return Mapping.Analysis.STANDARD;
  }
}
