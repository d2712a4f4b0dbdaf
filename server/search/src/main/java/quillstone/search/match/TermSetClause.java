package quillstone.search.match;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.WildcardQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.HashedTerm;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.PostingBatch;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;
import quillstone.model.search.LuceneLeaves;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * Any of a set of terms: those of a list, a pattern or a range. Their postings are joined in one
 * bitmap. There is no limit on their number, so dead text cannot change an answer.
 */
final class TermSetClause extends LeafClause.OnField {
  /** Finds the postings of the terms, and calls {@code poll} now and then. */
  interface Expansion {
    void forEach(FieldIndex field, Runnable poll, Consumer<Postings> action);
  }

  /** One that is likely to have few terms, so that it need not pause. */
  private record Brief(Expansion terms) implements Expansion {
    @Override
    public void forEach(FieldIndex field, Runnable poll, Consumer<Postings> action) {
      terms.forEach(field, poll, action);
    }
  }

  private static final int BRIEF_PREFIX_CHARS = 3;

  private static final ThreadLocal<PostingBatch> BATCHES =
      ThreadLocal.withInitial(() -> new PostingBatch(new int[PostingBatch.LENGTH]));

  private static final int TERMS_PER_POLL = 256;

  /** No UTF-8 text has this byte, so it sorts after every term with the prefix before it. */
  private static final byte AFTER_ALL = (byte) 0xFF;

  private final Expansion expansion;
  private final Workspace space;
  private final BooleanSupplier turnIsOver;

  // A search that turns from counting to passes binds it in the same segment again.
  private @Nullable FieldIndex lastField;
  private @Nullable Union lastUnion;

  TermSetClause(
      int field, Expansion expansion, float score, Workspace space, BooleanSupplier turnIsOver) {
    super(field, score);
    this.expansion = expansion;
    this.space = space;
    this.turnIsOver = turnIsOver;
  }

  static Expansion expand(Query.Terms query, SearchAccount account) {
    query.texts().forEach(text -> account.charge(HashedTerm.bytesOf(text)));
    List<BytesRef> terms = query.texts().stream().distinct().map(BytesRef::new).toList();
    return (field, poll, action) -> {
      for (BytesRef term : terms) {
        poll.run();
        Postings postings = field.postings(term);
        if (postings != null) {
          action.accept(postings);
        }
      }
    };
  }

  static Expansion expand(Query.TermRange query) {
    BytesRef from =
        query.from() == null ? new BytesRef() : bound(query.from(), !query.fromIncluded());
    BytesRef to = query.to() == null ? null : bound(query.to(), query.toIncluded());
    return between(from, to, _ -> true);
  }

  static Expansion expand(Query.Wildcard query, SearchAccount account) {
    String pattern = query.pattern();
    var literal = new StringBuilder();
    int at = 0;
    for (; at < pattern.length() && "*?".indexOf(pattern.charAt(at)) < 0; at++) {
      at += pattern.charAt(at) == '\\' && at + 1 < pattern.length() ? 1 : 0;
      literal.append(pattern.charAt(at));
    }
    var prefix = new BytesRef(literal);
    if (pattern.substring(at).equals("*")) {
      Expansion all = between(prefix, append(prefix, AFTER_ALL), _ -> true);
      return literal.length() < BRIEF_PREFIX_CHARS ? all : new Brief(all);
    }
    account.poll();
    var automaton =
        new ByteRunAutomaton(
            WildcardQuery.toAutomaton(
                new Term(query.field(), pattern), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
    // Its size cannot be known beforehand, but Lucene limits it.
    account.charge(automaton.ramBytesUsed());
    // Most terms fail on the pattern's last characters, which are sooner compared than run.
    int end = Math.max(pattern.lastIndexOf('*'), pattern.lastIndexOf('?')) + 1;
    var suffix = new BytesRef(pattern.indexOf('\\') < 0 ? pattern.substring(end) : "");
    return between(
        prefix,
        append(prefix, AFTER_ALL),
        term -> endsWith(term, suffix) && automaton.run(term.bytes, term.offset, term.length));
  }

  static Expansion expand(Query.Regexp query, SearchAccount account) {
    account.poll();
    Automaton pattern = LuceneLeaves.automaton(query);
    var automaton = new ByteRunAutomaton(pattern);
    account.charge(automaton.ramBytesUsed());
    var prefix = new BytesRef(Operations.getCommonPrefix(pattern));
    return between(
        prefix,
        append(prefix, AFTER_ALL),
        term -> automaton.run(term.bytes, term.offset, term.length));
  }

  static Expansion expand(Query.Fuzzy query, SearchAccount account) {
    var near = new FittingTerms(query.pattern(), account);
    return (field, poll, action) -> {
      near.open(field);
      Predicate<TermCursor> visitor =
          term -> {
            if (query.pattern().fits(term.term().utf8ToString())) {
              action.accept(term.postings());
            }
            return true;
          };
      while (near.read(TERMS_PER_POLL, visitor)) {
        poll.run();
      }
    };
  }

  private static boolean endsWith(BytesRef term, BytesRef suffix) {
    int left = suffix.length;
    int shift = term.offset + term.length - suffix.length;
    while (left > 0
        && shift >= term.offset
        && term.bytes[shift + left - 1] == suffix.bytes[left - 1]) {
      left--;
    }
    return left == 0;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A buffer's field compares by content, which is slow.
  @Nullable Matcher bindIn(FieldIndex field, Scope scope) {
    Union union = lastUnion;
    if (union == null || field != lastField || !union.covers(scope)) {
      lastUnion = null;
      union = new Union(scope);
      expansion.forEach(field, () -> poll(space, turnIsOver), union);
      lastField = field;
      lastUnion = union;
    } else if (union.set != null) {
      space.chargeSet(union.scope);
    }
    return union.set == null
        ? null
        : new DocSetMatcher.OfSet(union.set, union.postings, (float) ceiling);
  }

  @Override
  boolean isDeferred() {
    return expansion instanceof Brief;
  }

  static void poll(Workspace space, BooleanSupplier turnIsOver) {
    space.account.poll();
    if (turnIsOver.getAsBoolean()) {
      throw new CancellationException();
    }
  }

  private static Expansion between(BytesRef from, @Nullable BytesRef to, Predicate<BytesRef> fits) {
    return (field, poll, action) -> {
      TermCursor terms = field.terms(from, to);
      for (int seen = 1; terms.next(); seen++) {
        if (fits.test(terms.term())) {
          action.accept(terms.postings());
        }
        if (seen % TERMS_PER_POLL == 0) {
          poll.run();
        }
      }
    };
  }

  /** The text, or the least bytes that sort after it. */
  private static BytesRef bound(String text, boolean after) {
    return after ? append(new BytesRef(text), (byte) 0) : new BytesRef(text);
  }

  private static BytesRef append(BytesRef text, byte last) {
    byte[] bytes = Arrays.copyOf(text.bytes, text.length + 1);
    bytes[text.length] = last;
    return new BytesRef(bytes);
  }

  private final class Union implements Consumer<Postings> {
    private final Scope scope;
    private @Nullable DocWindow set;
    private long postings;

    Union(Scope scope) {
      this.scope = scope;
    }

    boolean covers(Scope other) {
      return scope.endsWith(other);
    }

    @Override
    public void accept(Postings term) {
      if (set == null) {
        space.chargeSet(scope);
        set = new DocWindow(scope.from(), scope.to());
      }
      space.account.poll((long) term.size() + term.lookUpWork());
      if (scope.isSparse()
          && !PassChooser.readsAcrossGaps(term.size(), term.size() / 4, scope.ranges.length / 2)) {
        addRanges(term, set);
      } else {
        term.addAllTo(set);
      }
      postings += term.size();
    }

    private void addRanges(Postings term, DocWindow found) {
      PostingBatch batch = BATCHES.get();
      for (int i = 0; i < scope.ranges.length; i += 2) {
        for (int from = scope.ranges[i]; from < scope.ranges[i + 1]; ) {
          batch.size = 0;
          from = term.read(from, scope.ranges[i + 1], ImpactScale.MIN, batch);
          for (int k = 0; k < batch.size; k++) {
            found.add(batch.docs[k]);
          }
        }
      }
    }
  }
}
