package quillstone.model.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;

/**
 * The text to return with each hit, taken from exactly the version that was ranked.
 *
 * @param includes paths of the source to keep, where * is any text; empty keeps all
 * @param firstHits at most so many hits of each list get the text, and the others their stamps
 *     instead. Unless it is below the search's limit, all get it.
 * @param alsoIds these hits get the text wherever they stand
 * @param revisions whether the text comes with its {@code _seq_no} and {@code _primary_term}
 * @param marked stands in for the search's query in snippets, if that has words of an alias's
 *     filter
 */
public record Fetch(
    boolean source,
    List<String> includes,
    List<String> excludes,
    List<Highlight> highlights,
    int firstHits,
    List<String> alsoIds,
    @Added(1) boolean revisions,
    @Added(2) @Nullable Query marked) {
  public static final Fetch NOTHING = new Fetch(false, List.of(), List.of(), List.of());
  private static final Fetch NO_TEXT_YET =
      new Fetch(false, List.of(), List.of(), List.of(), 0, List.of(), false, null);
  public static final Fetch SOURCE = new Fetch(true, List.of(), List.of(), List.of());

  /**
   * Snippets of one text field.
   *
   * @param fragmentChars about how long a snippet may be, or 0 for the sentence of each match
   * @param fragments the most snippets to return, or 0 for the whole field as one
   * @param noMatchChars about how much of its start to return if it has no match
   * @param query whose words to mark, if not the search's
   * @param anyField whether to mark the words that the query seeks in other fields too
   * @param matchedFields the fields as which its text is analyzed and matched; empty for its own
   * @param bestFirst whether to order the snippets by merit, and not as they stand in the text
   */
  public record Highlight(
      String field,
      int fragmentChars,
      int fragments,
      String preTag,
      String postTag,
      boolean escapeHtml,
      @Added(1) int noMatchChars,
      @Added(2) @Nullable Query query,
      @Added(3) boolean anyField,
      @Added(4) List<String> matchedFields,
      @Added(5) boolean bestFirst) {
    /** The most that may be asked for, and where a snippet of one sentence is cut. */
    public static final int MAX_FRAGMENT_CHARS = 10_000;

    /** Snippets of what the search seeks in the field. */
    public Highlight(
        String field,
        int fragmentChars,
        int fragments,
        String preTag,
        String postTag,
        boolean escapeHtml) {
      this(
          field,
          fragmentChars,
          fragments,
          preTag,
          postTag,
          escapeHtml,
          0,
          null,
          false,
          List.of(),
          false);
    }

    /** The same settings for this field and this query. */
    public Highlight of(String otherField, @Nullable Query marked) {
      return new Highlight(
          otherField,
          fragmentChars,
          fragments,
          preTag,
          postTag,
          escapeHtml,
          noMatchChars,
          marked,
          anyField,
          matchedFields,
          bestFirst);
    }
  }

  /** The text of all hits. */
  public Fetch(
      boolean source, List<String> includes, List<String> excludes, List<Highlight> highlights) {
    this(source, includes, excludes, highlights, Integer.MAX_VALUE, List.of(), false, null);
  }

  public Fetch ofFirst(int hits) {
    return hits == 0 && alsoIds.isEmpty()
        ? NO_TEXT_YET
        : new Fetch(source, includes, excludes, highlights, hits, alsoIds, revisions, marked);
  }

  public Fetch alsoOf(List<String> ids) {
    return new Fetch(source, includes, excludes, highlights, firstHits, ids, revisions, marked);
  }

  public Fetch withRevisions(boolean wanted) {
    return new Fetch(source, includes, excludes, highlights, firstHits, alsoIds, wanted, marked);
  }

  public Fetch marking(@Nullable Query query) {
    return highlights.isEmpty()
        ? this
        : new Fetch(source, includes, excludes, highlights, firstHits, alsoIds, revisions, query);
  }

  public Fetch withHighlights(List<Highlight> others) {
    return new Fetch(source, includes, excludes, others, firstHits, alsoIds, revisions, marked);
  }

  Fetch withQueries(UnaryOperator<Query> change) {
    var changed = new ArrayList<>(highlights);
    changed.replaceAll(
        each -> each.query == null ? each : each.of(each.field, change.apply(each.query)));
    return new Fetch(
        source,
        includes,
        excludes,
        changed,
        firstHits,
        alsoIds,
        revisions,
        marked == null ? null : change.apply(marked));
  }

  public static Fetch only(String... paths) {
    return new Fetch(true, List.of(paths), List.of(), List.of());
  }
}
