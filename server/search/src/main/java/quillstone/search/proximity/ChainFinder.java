package quillstone.search.proximity;

import static quillstone.search.proximity.WordPositions.NONE;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * Finds the matches of a rule with {@link Chain}s that hold no other match. Each word of the rule
 * gets a position of its own, which Lucene's intervals cannot ensure: they know a part's ends, and
 * not which words it took.
 *
 * <p>It moves a window over the text, and backtracks only in one that holds all the words needed.
 */
final class ChainFinder extends RuleFinder {
  private static final Connector NEXT_WORD = new Connector(true, 1, null);
  private static final int PROGRESS_BYTES = 128;
  private static final int BOXED_BYTES = 24;

  /** What must still match once a part has, from its first position to its last. */
  private interface Rest {
    boolean matchesBeside(int first, int last);
  }

  /** All that the rest of a chain depends on. If that failed once, it would fail again. */
  private record Progress(
      int part, int first, int last, int start, int end, List<Integer> shared) {}

  private final Part root;
  private final Extents found;

  /** How often the rule names each word. */
  private final int[] mentions;

  /** How often every match takes each word. */
  private final int[] needed;

  private Passages passages = (_, _, _) -> true;

  /** The positions that the match at hand has taken so far. */
  private int[] taken = new int[0];

  private int takenCount;
  private int matchStart;

  ChainFinder(Query.Proximity query, SearchAccount account) {
    super(new RuleShape(query), account);
    found = new Extents(account);
    mentions = new int[shape().words().size()];
    root = new Part(query.rule(), /* isRoot= */ true);
    needed = new int[mentions.length];
    countNeeded(shape().need());
  }

  private void countNeeded(RuleShape.Need need) {
    if (need.word() >= 0) {
      needed[need.word()]++;
    } else if (need.all()) {
      need.parts().forEach(this::countNeeded);
    }
  }

  @Override
  public Extents find(Passages ofText, boolean firstOnly) {
    passages = ofText;
    found.clear();
    takenCount = 0;
    // Invariant: no match that starts at or after `from` ends before `to`.
    for (int from = 0, to = root.earliestEnd(0); to != NONE; ) {
      if (to - from >= root.maxLength) {
        from = (int) (to - root.maxLength + 1);
      } else {
        int unshrunk = from;
        while (hasMatch(from, to)) {
          from = matchStart + 1;
        }
        // A passage may cost a read of the text, so it is asked about last.
        if (from > unshrunk && root.fitsPassage(matchStart, to)) {
          // A match is shorter than its parts if one has the place of another's stop word.
          found.add(matchStart, to + 1, Math.max(0, to + 1 - matchStart - root.minLength));
          if (firstOnly) {
            break;
          }
        }
        to = nextPosition(to);
      }
      to = Math.max(to, root.earliestEnd(from));
    }
    return found;
  }

  private boolean hasMatch(int from, int to) {
    for (int i = 0; i < needed.length; i++) {
      if (needed[i] > 1 && word(i).indexFrom(to + 1) - word(i).indexFrom(from) < needed[i]) {
        return false;
      }
    }
    return root.earliestEnd(from) <= to
        && root.hasEachPart(from, to)
        && root.match(
            from,
            to,
            (first, _) -> {
              matchStart = first;
              return true;
            });
  }

  private int nextPosition(int after) {
    int next = NONE;
    for (int i = 0; i < mentions.length; i++) {
      next = Math.min(next, word(i).firstFrom(after + 1));
    }
    return next;
  }

  private boolean isTaken(int position) {
    account.poll(1 + takenCount);
    for (int i = 0; i < takenCount; i++) {
      if (taken[i] == position) {
        return true;
      }
    }
    return false;
  }

  /** The taken positions that another word of the rule could have had. */
  private List<Integer> takenShared() {
    account.poll((long) takenCount * mentions.length);
    return Arrays.stream(taken, 0, takenCount).filter(this::isShared).sorted().boxed().toList();
  }

  private boolean isShared(int position) {
    int takers = 0;
    for (int i = 0; i < mentions.length; i++) {
      takers += word(i).firstFrom(position) == position ? mentions[i] : 0;
    }
    return takers > 1;
  }

  private final class Part {
    final int minLength;
    final long maxLength;

    private final ProximityRule rule;
    private final boolean isRoot;
    private final Part[] parts;
    private final List<Connector> connectors;
    private final @Nullable Passage passage;

    /** Its number if it is a word, and otherwise -1. */
    private final int word;

    Part(ProximityRule rule, boolean isRoot) {
      account.charge(PART_BYTES);
      this.rule = rule;
      this.isRoot = isRoot;
      parts =
          ProximityRule.partsOf(rule).stream()
              .map(part -> new Part(part, /* isRoot= */ false))
              .toArray(Part[]::new);
      connectors =
          rule instanceof Chain chain
              ? chain.connectors()
              : Collections.nCopies(parts.length, NEXT_WORD);
      passage = rule instanceof Chain chain ? chain.passage() : null;
      word = rule instanceof Word(Query terms) ? shape().numberOf(terms) : -1;
      if (word >= 0) {
        mentions[word]++;
      }
      maxLength = RuleShape.maxLength(rule);
      IntStream lengths = Arrays.stream(parts).mapToInt(part -> part.minLength);
      minLength =
          switch (rule) {
            case Word _ -> 1;
            case AnyOf _ -> lengths.min().orElse(0);
            case Widened wide -> wide.before() + lengths.sum() + wide.after();
            default -> lengths.sum();
          };
    }

    /** No match that starts at or after a position ends before this one. */
    int earliestEnd(int from) {
      account.poll(1);
      if (word >= 0) {
        return word(word).firstFrom(from);
      }
      boolean any = rule instanceof AnyOf;
      int end = any ? NONE : 0;
      for (Part part : parts) {
        int own = part.earliestEnd(from);
        end = any ? Math.min(end, own) : Math.max(end, own);
      }
      return end;
    }

    /** It spares trying every way to match the first parts where a later one has no match. */
    boolean hasEachPart(int from, int to) {
      for (Part part : parts) {
        if (rule instanceof Chain && part.word < 0 && !part.match(from, to, (_, _) -> true)) {
          return false;
        }
      }
      return true;
    }

    boolean fitsPassage(int first, int last) {
      return passage == null || passages.joins(passage, first, last);
    }

    /** Whether it has a match among the free positions from one to another that suits the rest. */
    boolean match(int from, int to, Rest rest) {
      return switch (rule) {
        case Word _ -> matchWord(from, to, rest);
        case AnyOf _ -> matchAny(from, to, rest);
        case Widened(_, int before, int after) ->
            parts[0].match(
                from + before,
                to - after,
                (first, last) -> rest.matchesBeside(first - before, last + after));
        case Chain _, Near _ -> new Sequence(this, from, to, rest).match();
        case Filtered _, First _ -> throw new IllegalArgumentException("a chain has no filters");
      };
    }

    private boolean matchWord(int from, int to, Rest rest) {
      WordPositions own = word(word);
      taken = Extents.grown(taken, takenCount + 1, account);
      boolean matches = false;
      for (int i = own.indexFrom(from); !matches && i < own.count && own.positions[i] <= to; i++) {
        int position = own.positions[i];
        if (!isTaken(position)) {
          taken[takenCount++] = position;
          matches = rest.matchesBeside(position, position);
          takenCount--;
        }
      }
      return matches;
    }

    private boolean matchAny(int from, int to, Rest rest) {
      for (Part part : parts) {
        if (part.match(from, to, rest)) {
          return true;
        }
      }
      return false;
    }
  }

  /** One attempt to match the parts of a chain or a phrase in turn. */
  private final class Sequence {
    private final Part whole;
    private final int from;
    private final int to;
    private final Rest rest;

    /** Without it, the work would multiply with each part. */
    private final Set<Progress> failed = new HashSet<>();

    private long chargedBytes;

    Sequence(Part whole, int from, int to, Rest rest) {
      this.whole = whole;
      this.from = from;
      this.to = to;
      this.rest = rest;
    }

    boolean match() {
      boolean matches =
          whole.parts[0].match(from, to, (first, last) -> goOn(0, first, last, first, last));
      account.refund(chargedBytes);
      return matches;
    }

    /** A part has matched from first to last, and all so far lie from start to end. */
    private boolean goOn(int part, int first, int last, int start, int end) {
      if (part == whole.parts.length - 1) {
        return (whole.isRoot || whole.fitsPassage(start, end)) && rest.matchesBeside(start, end);
      }
      if (!failed.isEmpty() && failed.contains(progress(part, first, last, start, end))) {
        return false;
      }
      Connector by = whole.connectors.get(part);
      Part next = whole.parts[part + 1];
      long reach = by.distance() + next.maxLength - 1;
      boolean matches =
          next.match(
              by.ordered() ? last + 1 : (int) Math.max(from, first - reach),
              (int) Math.min(to, last + reach),
              (nextFirst, nextLast) ->
                  Math.max(nextFirst - last, first - nextLast) <= by.distance()
                      && goOn(
                          part + 1,
                          nextFirst,
                          nextLast,
                          Math.min(start, nextFirst),
                          Math.max(end, nextLast)));
      if (!matches && takenCount > 1) {
        Progress failure = progress(part, first, last, start, end);
        long bytes = PROGRESS_BYTES + (long) BOXED_BYTES * failure.shared.size();
        account.charge(bytes);
        chargedBytes += bytes;
        failed.add(failure);
      }
      return matches;
    }

    private Progress progress(int part, int first, int last, int start, int end) {
      // Nothing is measured from the ends of the root.
      return whole.isRoot
          ? new Progress(part, first, last, 0, 0, takenShared())
          : new Progress(part, first, last, start, end, takenShared());
    }
  }
}
