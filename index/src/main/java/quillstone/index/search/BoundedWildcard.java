package quillstone.index.search;

import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.FilterLeafReader.FilterTermsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.AttributeSource;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.Query;

/** A wildcard whose expansion, which Lucene does in one piece, has a limit and can be abandoned. */
final class BoundedWildcard extends WildcardQuery {
  /** In one leaf. A three-letter prefix of English stays far below it. */
  static final int MAX_TERMS = 16_384;

  private static final int TERMS_PER_POLL = 64;

  private final BooleanSupplier abandoned;

  BoundedWildcard(Query.Wildcard wildcard, BooleanSupplier abandoned) {
    super(new Term(wildcard.field(), wildcard.pattern()));
    this.abandoned = abandoned;
  }

  @Override
  protected TermsEnum getTermsEnum(Terms terms, AttributeSource attributes) throws IOException {
    return new FilterTermsEnum(super.getTermsEnum(terms, attributes)) {
      private int expanded;

      @Override
      public @Nullable BytesRef next() throws IOException {
        BytesRef term = in.next();
        if (term != null && ++expanded > MAX_TERMS) {
          throw new TooMuchWorkException(
              "the pattern [%s] fits more than %d terms: make it more specific"
                  .formatted(getTerm().text(), MAX_TERMS));
        }
        if (expanded % TERMS_PER_POLL == 0 && abandoned.getAsBoolean()) {
          throw new CancellationException();
        }
        return term;
      }
    };
  }
}
