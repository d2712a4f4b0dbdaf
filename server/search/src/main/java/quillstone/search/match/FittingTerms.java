package quillstone.search.match;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Predicate;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.TermCursor;
import quillstone.model.search.WordPattern;
import quillstone.search.account.SearchAccount;

/**
 * Walks the terms that fit a pattern, in one dictionary after another. Lucene's automaton says
 * which do. Where a term leads it into a dead end, the walk goes on from the next start that does
 * not. One thread uses it at a time.
 */
public final class FittingTerms {
  /** A seek costs about as much as stepping over so many terms. */
  private static final int STEPS_PER_SEEK = 24;

  /** Building the automaton cannot pause, and takes a second for 256 Chinese characters. */
  private static final int MAX_AUTOMATON_BYTES = 40;

  private static final int DEAD = -1;

  private final SearchAccount account;
  private final BytesRef first;
  private final BytesRef end;

  /** Without one, the visitor hears of every term between those two. */
  private final @Nullable CompiledAutomaton automaton;

  /** The automaton's state before each byte of the last term, as far as it got. */
  private final int[] states;

  private final Transition transition = new Transition();

  /** In a sorted dictionary, no term before this fits. */
  private final BytesRefBuilder target = new BytesRefBuilder();

  private @Nullable FieldIndex field;
  private @Nullable TermCursor cursor;
  private boolean sorted;
  private int skipped;

  public FittingTerms(WordPattern pattern, SearchAccount account) {
    this.account = account;
    String text = pattern.text();
    boolean isPrefix = pattern.edits() == WordPattern.PREFIX;
    int chars = text.codePointCount(0, text.length());
    int fixed = isPrefix ? chars : Math.min(chars, pattern.fixedChars());
    first = new BytesRef(text.substring(0, text.offsetByCodePoints(0, fixed)));
    byte[] after = Arrays.copyOf(first.bytes, first.length + 1);
    after[first.length] = (byte) 0xFF; // UTF-8 has no such byte.
    end = new BytesRef(after);
    account.poll();
    automaton =
        isPrefix || new BytesRef(text).length > MAX_AUTOMATON_BYTES
            ? null
            : FuzzyQuery.getFuzzyAutomaton(text, pattern.edits(), fixed, pattern.transposes());
    account.charge(heapBytes());
    states = new int[Integer.BYTES * (chars + 2) + 2];
  }

  public boolean isOpen() {
    return cursor != null;
  }

  public void open(FieldIndex next) {
    field = next;
    sorted = next.hasSortedTerms();
    cursor = next.terms(first, end);
    target.clear();
    skipped = 0;
  }

  /**
   * Looks at so many terms more. False once the dictionary has none left, and is closed.
   *
   * @param visitor hears of each that may fit, and says whether later ones of a sorted one are
   *     wanted
   */
  public boolean read(int count, Predicate<TermCursor> visitor) {
    account.poll(count);
    for (int i = 0; i < count; i++) {
      TermCursor at = requireNonNull(cursor);
      if (!at.next() || !visit(at, visitor)) {
        cursor = null;
        return false;
      }
    }
    return true;
  }

  public void release() {
    account.refund(heapBytes());
  }

  private long heapBytes() {
    return automaton == null ? 0 : automaton.ramBytesUsed();
  }

  /** False if no later term is wanted. */
  private boolean visit(TermCursor at, Predicate<TermCursor> visitor) {
    BytesRef term = at.term();
    if (automaton == null) {
      return visitor.test(at) || !sorted;
    }
    if (term.compareTo(target.get()) < 0) {
      if (++skipped == STEPS_PER_SEEK) {
        cursor = requireNonNull(field).terms(target.toBytesRef(), end);
      }
      return true;
    }
    skipped = 0;
    ByteRunAutomaton run = automaton.runAutomaton;
    int depth = 0;
    for (; depth < term.length && states[depth] != DEAD; depth++) {
      states[depth + 1] = run.step(states[depth], term.bytes[term.offset + depth] & 0xFF);
    }
    if (states[depth] == DEAD) {
      return !sorted || aimPast(term, depth - 1, automaton.automaton);
    }
    return !run.isAccept(states[depth]) || visitor.test(at) || !sorted;
  }

  /** Finds the least start that is no dead end, after a term whose byte here led into one. */
  private boolean aimPast(BytesRef term, int place, Automaton graph) {
    for (int depth = place; depth >= 0; depth--) {
      int least = (term.bytes[term.offset + depth] & 0xFF) + 1;
      for (int left = graph.initTransition(states[depth], transition); left > 0; left--) {
        graph.getNextTransition(transition);
        if (transition.max >= least) {
          target.copyBytes(term.bytes, term.offset, depth);
          target.append((byte) Math.max(least, transition.min));
          return true;
        }
      }
    }
    return false;
  }
}
