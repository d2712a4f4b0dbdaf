package quillstone.api.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.api.mapping.UnmappedFields;
import quillstone.http.ApiException;
import quillstone.model.search.Query;

/**
 * Hears of every part of one query that does not run as it is written, whatever excuses that in a
 * search. Any may be a slip, and a query that removes, hides or alerts must not go on without it.
 *
 * <p>Invariant: no code makes "matches nothing", or no clause, of a fault without telling this.
 *
 * <p>A {@linkplain #unfit clause that cannot run} is refused at once. A {@linkplain #missing name}
 * may yet be mapped, and is harmless meanwhile if its clause matches nothing and is not excluded.
 * That holds for every type of clause and every grammar, so none of them needs a rule of its own.
 */
final class DroppedClauses {
  /** What a query is for that is read strictly. */
  enum Purpose {
    JOB("a job's query", UnmappedFields.IN_SEARCH),
    FILTER("an alias's filter", "alias_filter_parsing_exception"),
    ALERT("a saved search", UnmappedFields.IN_SEARCH);

    private final String subject;
    private final String errorType;

    Purpose(String subject, String errorType) {
      this.subject = subject;
      this.errorType = errorType;
    }

    private ApiException refusal(String fault) {
      return new ApiException(400, errorType, subject + " " + fault);
    }
  }

  /** A name that stands for no field, or else why no field could take a value. */
  private record Lack(String text, boolean isName) {}

  private record Clause(List<Lack> lacks, Query query, boolean excluded) {
    boolean onlyNarrows() {
      return !excluded && QueryLimits.normalized(() -> query) instanceof Query.MatchNone;
    }
  }

  private final List<Clause> clauses = new ArrayList<>(0);

  /** Those of the clause that is being read. */
  private final List<Lack> open = new ArrayList<>(0);

  /** Null for a search. */
  private @Nullable Purpose purpose;

  private int exclusions;

  /** The first that {@link #passedOver} has heard of in the clause that is being read. */
  private @Nullable String faultIfExcluded;

  void readFor(Purpose strict) {
    purpose = strict;
  }

  /** A search need not spend anything on finding what to report. */
  boolean isStrict() {
    return purpose != null;
  }

  /** Reads what a query excludes. */
  <T> T excluding(Supplier<T> read) {
    exclusions++;
    T excluded = read.get();
    exclusions--;
    return excluded;
  }

  /** Whether an exclusion is around the clause that is being read. */
  boolean isInExclusion() {
    return exclusions > 0;
  }

  /** For a name or pattern that stands for no indexed field. */
  void missing(String name) {
    open.add(new Lack(name, /* isName= */ true));
  }

  /** For a value that names no field, and fits none of those that are searched by default. */
  void fitsNoField(String why) {
    if (isStrict()) {
      open.add(new Lack(why, /* isName= */ false));
    }
  }

  /**
   * For a value that one of a clause's named fields cannot hold, while another can. That only
   * narrows the clause, so it is refused if the clause excludes anything or is excluded.
   */
  void passedOver(String fault) {
    faultIfExcluded = faultIfExcluded == null ? fault : faultIfExcluded;
  }

  /**
   * Throws unless this is a search.
   *
   * @param fault goes on from a subject such as "a saved search"
   */
  void unfit(String fault) {
    if (purpose != null) {
      throw purpose.refusal(fault);
    }
  }

  /** Takes the query of the clause that has just been read, and gives it back. */
  Query endClause(Query query) {
    String fault = faultIfExcluded;
    faultIfExcluded = null;
    if (fault != null && (isInExclusion() || !Exclusions.of(query).isEmpty())) {
      unfit(fault);
    }
    if (!open.isEmpty()) {
      clauses.add(new Clause(List.copyOf(open), query, isInExclusion()));
      open.clear();
    }
    return query;
  }

  List<String> missingNames() {
    return clauses.stream()
        .flatMap(clause -> clause.lacks.stream())
        .filter(Lack::isName)
        .map(Lack::text)
        .toList();
  }

  /**
   * Throws for any lack that may widen the query, and for any name that is not expected.
   *
   * @param waived the names that the request takes as empty, wherever they stand
   * @param refusal has a {@code %s} for the name
   */
  void requireHarmless(Predicate<String> waived, Predicate<String> expected, String refusal) {
    for (Clause clause : clauses) {
      boolean narrows = clause.onlyNarrows();
      for (Lack lack : clause.lacks) {
        if (!lack.isName && !narrows) {
          unfit("has a value that fits none of the fields that it searches: " + lack.text);
        }
        if (lack.isName && !waived.test(lack.text) && !(narrows && expected.test(lack.text))) {
          throw new ApiException(400, UnmappedFields.IN_SEARCH, refusal.formatted(lack.text));
        }
      }
    }
  }
}
