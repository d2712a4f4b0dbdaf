package quillstone.index.search;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.FilterLeafReader.FilterTermsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.AutomatonQuery;
import org.apache.lucene.search.TermRangeQuery;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Query;

/**
 * Any term that fits a pattern or range. Lucene finds those terms in one piece of work, so that has
 * a limit and can be abandoned.
 */
final class BoundedExpansion extends AutomatonQuery {
  /** In one leaf. A three-letter prefix of English stays far below it. */
  private static final int MAX_TERMS = 16_384;

  private static final int TERMS_PER_POLL = 64;

  private final BooleanSupplier abandoned;

  BoundedExpansion(Query.Wildcard wildcard, BooleanSupplier abandoned) {
    super(
        new Term(wildcard.field(), "the pattern [" + wildcard.pattern() + "]"),
        WildcardQuery.toAutomaton(
            new Term(wildcard.field(), wildcard.pattern()),
            Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
    this.abandoned = abandoned;
  }

  BoundedExpansion(Query.TermRange range, BooleanSupplier abandoned) {
    super(
        new Term(range.field(), "the range on [" + range.field() + "]"),
        TermRangeQuery.toAutomaton(
            bytes(range.from()), bytes(range.to()), range.fromIncluded(), range.toIncluded()),
        /* isBinary= */ true);
    this.abandoned = abandoned;
  }

  static @Nullable BytesRef bytes(@Nullable String bound) {
    return bound == null ? null : new BytesRef(bound);
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    String description = term.text();
    return new FilterTermsEnum(super.getTermsEnum(terms, attributes)) {
      private int expanded;

      @Override
      public @Nullable BytesRef next() throws IOException {
        BytesRef next = in.next();
        if (next != null && ++expanded > MAX_TERMS) {
          throw new TooMuchWorkException(
              "%s fits more than %d terms: make it more specific"
                  .formatted(description, MAX_TERMS));
        }
        if (expanded % TERMS_PER_POLL == 0 && abandoned.getAsBoolean()) {
          throw new CancellationException();
        }
        return next;
      }
    };
  }
}
