package quillstone.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * One revision of a document, as the standard analyzer sees it.
 *
 * @param title the terms in order: {@link Corpus#word} spells them
 * @param publishedDay days since 1970, or null if the document has no date
 */
public record Document(
    int[] title, int[] body, String kind, String source, @Nullable Integer publishedDay) {
  public Document withoutBody() {
    return new Document(title, new int[0], kind, source, publishedDay);
  }
}
