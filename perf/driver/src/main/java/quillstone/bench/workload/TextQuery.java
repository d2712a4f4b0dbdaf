package quillstone.bench.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.bench.workload.Clause.Occur;
import quillstone.bench.workload.Clause.Part;
import quillstone.model.search.Query;

/**
 * One query of the workload.
 *
 * @param clauses at least one is required or optional, and comes first; an optional one must match
 *     only if none is required
 */
public record TextQuery(
    QueryClass queryClass,
    List<Clause> clauses,
    @Nullable Filter filter,
    Fields fields,
    Syntax syntax,
    Page page) {
  public static final int TOP = 20;

  /** Beside the body, a title match counts double. */
  public static final int TITLE_BOOST = 2;

  /** Where the words are looked for. */
  public enum Fields {
    BOTH,
    BODY,
    TITLE
  }

  /** How the query is written. */
  public enum Syntax {
    /** {@code match} and {@code match_phrase} on one field, or {@code multi_match} on both. */
    MATCH,
    QUERY_STRING,
    /** It cannot have both required and optional clauses. */
    SIMPLE_QUERY_STRING
  }

  /** What is asked for. */
  public enum Page {
    /** The top 20, with titles and versions. */
    TITLES,
    /** Those with snippets of the body, the exact total, the top ten sources and the years. */
    FULL,
    /** A full page of the 20 latest matches. */
    NEWEST_FIRST;

    /** How many sources a full page lists. */
    public static final int SOURCES = 10;
  }

  /** A {@code multi_match} of the title and the body, for titles alone. */
  public TextQuery(QueryClass queryClass, List<Clause> clauses, @Nullable Filter filter) {
    this(queryClass, clauses, filter, Fields.BOTH, Syntax.MATCH, Page.TITLES);
  }

  /** The body of a {@code _search} request. */
  public byte[] requestBody() {
    return new RequestWriter(this).body();
  }

  /** What the query of {@link #requestBody} means, for the audit, or for a ranker on its own. */
  public Query analyzed() {
    return new QueryMeaning(this).whole();
  }

  public int wordCount() {
    int count = 0;
    for (Clause clause : clauses) {
      count += clause.words().size();
    }
    return count;
  }

  /** Queries that are newest first are reported as a class of their own. */
  TextQuery with(Page wanted) {
    QueryClass reported = wanted == Page.NEWEST_FIRST ? QueryClass.NEWEST_FIRST : queryClass;
    return new TextQuery(reported, clauses, filter, fields, syntax, wanted);
  }

  boolean has(Occur occur) {
    for (Clause clause : clauses) {
      if (clause.occur() == occur) {
        return true;
      }
    }
    return false;
  }

  /** The query's only part, if it has no other. A query string then has no operators. */
  @Nullable Part onlyPart() {
    List<Part> first = clauses.getFirst().alternatives();
    return clauses.size() == 1 && first.size() == 1 ? first.getFirst() : null;
  }

  /** Equal for queries that differ only in syntax, or in an order that does not matter. */
  long fingerprint() {
    long sum = (fields == Fields.BOTH ? 0 : fields.name().hashCode());
    sum += (filter == null ? 0 : Dice.hash(-1, filter.hashCode()));
    for (Clause clause : clauses) {
      for (Part part : clause.alternatives()) {
        boolean ordered = part.match() == Clause.Match.PHRASE;
        long words = part.slop();
        for (Clause.Word word : part.words()) {
          words += Dice.hash(ordered ? words : 0, word.text().hashCode());
        }
        boolean oneWord = part.words().size() == 1 && part.match() != Clause.Match.PREFIX;
        int match = oneWord ? 0 : part.match().name().hashCode();
        sum += Dice.hash(words + match, clause.occur().name().hashCode());
      }
    }
    return sum;
  }
}
