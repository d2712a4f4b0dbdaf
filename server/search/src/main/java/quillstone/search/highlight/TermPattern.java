package quillstone.search.highlight;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.HitOrder;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * The terms that a query of terms stands for.
 *
 * @param start what they all begin with
 * @param terms all of them, if they are listed
 */
record TermPattern(String start, List<String> terms, Predicate<String> fits) {
  static TermPattern of(String term) {
    return new TermPattern(term, List.of(term), term::equals);
  }

  /** Whether its start is its only term. */
  boolean whole() {
    return terms.size() == 1 && terms.getFirst().equals(start);
  }

  static TermPattern of(Query terms, SearchAccount account) {
    return switch (terms) {
      case Query.Term(_, String text) -> of(text);
      case Query.Terms any -> new TermPattern("", any.texts(), Set.copyOf(any.texts())::contains);
      case Query.Wildcard like -> ofWildcard(like.pattern(), account);
      case Query.Regexp regexp -> {
        account.poll();
        Automaton pattern = LuceneLeaves.automaton(regexp);
        yield ofAutomaton(pattern, Operations.getCommonPrefix(pattern), account);
      }
      case Query.Fuzzy fuzzy -> new TermPattern("", List.of(), fuzzy.pattern()::fits);
      case Query.TermRange range ->
          new TermPattern(
              "",
              List.of(),
              term ->
                  isOrdered(range.from(), term, range.fromIncluded())
                      && isOrdered(term, range.to(), range.toIncluded()));
      default -> throw new IllegalArgumentException("not a query of terms: " + terms.getClass());
    };
  }

  private static TermPattern ofWildcard(String pattern, SearchAccount account) {
    int literal = 0;
    while (literal < pattern.length() && "*?\\".indexOf(pattern.charAt(literal)) < 0) {
      literal++;
    }
    String prefix = pattern.substring(0, literal);
    if (pattern.substring(literal).equals("*")) {
      return new TermPattern(prefix, List.of(), term -> term.startsWith(prefix));
    }
    account.poll();
    return ofAutomaton(
        WildcardQuery.toAutomaton(new Term("", pattern), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT),
        prefix,
        account);
  }

  private static TermPattern ofAutomaton(Automaton pattern, String start, SearchAccount account) {
    account.charge(pattern.ramBytesUsed());
    return new TermPattern(start, List.of(), term -> Operations.run(pattern, term));
  }

  private static boolean isOrdered(@Nullable String low, @Nullable String high, boolean orEqual) {
    return low == null || high == null || HitOrder.compareText(low, high) < (orEqual ? 1 : 0);
  }
}
