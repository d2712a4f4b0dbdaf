package quillstone.search.highlight;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Connector;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Passage;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.Matches.Word;
import quillstone.search.proximity.Extents;
import quillstone.search.proximity.RuleFinder;
import quillstone.search.proximity.WordPositions;

/** A rule of proximity that a query has. It marks only the words that are in one of its matches. */
final class SoughtRule {
  private final int clause;
  private final SearchAccount account;
  private final Query.Proximity query;
  private final RuleFinder finder;
  private final List<TermPattern> words;

  /** Its words and phrases, which are marked where they lie within a match. */
  private final List<RuleFinder> targets = new ArrayList<>();

  private final long reach;

  SoughtRule(Query.Proximity query, int clause, SearchAccount account) {
    this.query = query;
    this.clause = clause;
    this.account = account;
    finder = RuleFinder.of(query, account);
    words = finder.shape().words().stream().map(word -> TermPattern.of(word, account)).toList();
    reach = reachOf(query.rule());
    addTargets(query.rule());
  }

  int clause() {
    return clause;
  }

  List<TermPattern> words() {
    return words;
  }

  /** The rule cannot tell two distances apart that are both longer than this. */
  long reach() {
    return reach;
  }

  private static long reachOf(ProximityRule rule) {
    long own =
        switch (rule) {
          case Near near -> Math.max(0, near.maxGaps());
          case Widened wide -> (long) wide.before() + wide.after();
          case Chain chain -> chain.connectors().stream().mapToLong(Connector::distance).sum();
          case First first -> first.end();
          default -> 1;
        };
    return own + ProximityRule.partsOf(rule).stream().mapToLong(SoughtRule::reachOf).sum();
  }

  private void addTargets(ProximityRule rule) {
    boolean isPhrase =
        rule instanceof Near near
            && near.maxGaps() == 0
            && near.parts().stream().allMatch(SoughtRule::isWord);
    if (rule instanceof ProximityRule.Word || isPhrase) {
      var part = new Query.Proximity(query.field(), rule, query.spans(), 0);
      targets.add(RuleFinder.of(part, account));
    } else if (rule instanceof Filtered(var own, Relation relation, var other)) {
      addTargets(own);
      if (relation == Relation.CONTAINING) {
        addTargets(other);
      }
    } else {
      ProximityRule.partsOf(rule).forEach(this::addTargets);
    }
  }

  private static boolean isWord(ProximityRule rule) {
    return rule instanceof ProximityRule.Word
        || ((rule instanceof Widened || rule instanceof AnyOf)
            && ProximityRule.partsOf(rule).stream().allMatch(SoughtRule::isWord));
  }

  /** Its words in one text. */
  final class Candidates implements RuleFinder.Passages {
    private final Map<Query, List<Word>> byWord = new HashMap<>();
    private final List<Word> all = new ArrayList<>();
    private @Nullable PassageBreaks breaks;

    SoughtRule rule() {
      return SoughtRule.this;
    }

    /** Takes the text's terms in order, and returns how many of the rule's words this one is. */
    int offer(String term, Word word) {
      account.poll((long) term.length() * words.size());
      int taken = 0;
      for (int i = 0; i < words.size(); i++) {
        if (words.get(i).fits().test(term)) {
          byWord.computeIfAbsent(finder.shape().words().get(i), _ -> new ArrayList<>()).add(word);
          taken++;
        }
      }
      if (taken > 0) {
        all.add(word);
      }
      return taken;
    }

    /**
     * Gives the action each word to mark, perhaps several times, and returns how many matches there
     * are.
     */
    int mark(FieldText text, Consumer<Word> action) {
      breaks = new PassageBreaks(text);
      Extents matches = find(finder);
      for (int i = 0; i < matches.count(); i++) {
        List<Word> inside = between(all, matches.start(i), matches.end(i));
        if (!inside.isEmpty() && inside.getFirst().looseEnd == 0) {
          inside.getFirst().looseEnd = inside.getLast().end;
        }
      }
      if (matches.count() > 0) {
        targets.forEach(target -> mark(target, matches, action));
      }
      return matches.count();
    }

    private void mark(RuleFinder target, Extents matches, Consumer<Word> action) {
      Extents own = find(target);
      long coveredUpTo = -1;
      for (int i = 0, next = 0; i < own.count(); i++) {
        for (; next < matches.count() && matches.start(next) <= own.start(i); next++) {
          coveredUpTo = Math.max(coveredUpTo, matches.end(next));
        }
        if (own.end(i) <= coveredUpTo) {
          for (Query word : target.shape().words()) {
            between(byWord.getOrDefault(word, List.of()), own.start(i), own.end(i)).forEach(action);
          }
        }
      }
    }

    private Extents find(RuleFinder some) {
      List<Query> its = some.shape().words();
      for (int i = 0; i < its.size(); i++) {
        WordPositions positions = some.word(i);
        positions.clear();
        byWord.getOrDefault(its.get(i), List.of()).forEach(word -> positions.add(word.position));
      }
      return some.find(this, /* firstOnly= */ false);
    }

    @Override
    public boolean joins(Passage passage, int first, int last) {
      List<Word> inside = between(all, first, last + 1);
      account.poll(last - first);
      return inside.isEmpty()
          || !Objects.requireNonNull(breaks)
              .isAnyBetween(passage, inside.getFirst().start, inside.getLast().start);
    }

    private static List<Word> between(List<Word> ascending, int start, int end) {
      return ascending.subList(
          Bisection.first(0, ascending.size(), i -> ascending.get(i).position >= start),
          Bisection.first(0, ascending.size(), i -> ascending.get(i).position >= end));
    }
  }
}
