package quillstone.model.search;

import org.apache.lucene.index.Term;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automata;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;

/** Lucene's forms of the queries that name their terms outright. */
public final class LuceneLeaves {
  private LuceneLeaves() {}

  public static TermQuery term(Query.Term term) {
    return new TermQuery(new Term(term.field(), term.text()));
  }

  public static PhraseQuery phrase(Query.Phrase phrase) {
    var builder = new PhraseQuery.Builder().setSlop(phrase.slop());
    for (int i = 0; i < phrase.terms().size(); i++) {
      builder.add(
          new Term(phrase.field(), phrase.terms().get(i)),
          phrase.positions().get(i) - phrase.positions().getFirst());
    }
    return builder.build();
  }

  public static TermInSetQuery anyOf(Query.Terms terms) {
    return new TermInSetQuery(terms.field(), terms.texts().stream().map(BytesRef::new).toList());
  }

  /** Deterministic, over code points. Lucene throws if the pattern is bad or too complex. */
  public static Automaton automaton(Query.Regexp regexp) {
    return deterministic(
        new RegExp(regexp.pattern(), regexp.syntaxFlags(), regexp.matchFlags()).toAutomaton(),
        Operations.DEFAULT_DETERMINIZE_WORK_LIMIT);
  }

  /** It has no dead states, and can be run. */
  public static Automaton deterministic(Automaton built, int workLimit) {
    Automaton live = Operations.removeDeadStates(Operations.determinize(built, workLimit));
    // Some of Lucene's empty automata have no room for the start that a run looks at.
    return live.getNumStates() == 0 ? Automata.makeEmpty() : live;
  }
}
