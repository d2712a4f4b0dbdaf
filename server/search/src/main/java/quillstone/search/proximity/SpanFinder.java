package quillstone.search.proximity;

import java.util.function.Predicate;
import org.apache.lucene.util.PriorityQueue;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Chain;
import quillstone.model.search.ProximityRule.Filtered;
import quillstone.model.search.ProximityRule.First;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Order;
import quillstone.model.search.ProximityRule.Relation;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * Finds what Lucene's span queries do. Most of those cannot be built without an index of Lucene's,
 * so here each part of the rule makes a list of its matches from the lists of its own parts.
 */
final class SpanFinder extends RuleFinder {
  private final Part root;

  SpanFinder(Query.Proximity query, SearchAccount account) {
    super(new RuleShape(query), account);
    root = new Part(query.rule());
  }

  @Override
  public Extents find(RuleFinder.Passages passages, boolean firstOnly) {
    root.find();
    return root.found;
  }

  private final class Part {
    private final ProximityRule rule;
    private final Part[] parts;
    private final int word;
    private final Extents found = new Extents(account);

    /** Lucene's own, since it matters which of two equal matches moves on first. */
    private final PriorityQueue<Part> earliest;

    /** Which of its matches the part around it has come to. */
    private int at;

    Part(ProximityRule rule) {
      account.charge(PART_BYTES);
      this.rule = rule;
      parts = ProximityRule.partsOf(rule).stream().map(Part::new).toArray(Part[]::new);
      word = rule instanceof Word(Query terms) ? shape().numberOf(terms) : -1;
      earliest =
          new PriorityQueue<>(parts.length) {
            @Override
            protected boolean lessThan(Part a, Part b) {
              return a.found.sortKey(a.at) < b.found.sortKey(b.at);
            }
          };
    }

    void find() {
      found.clear();
      at = 0;
      if (rule instanceof Near near && near.order() != Order.ORDERED && hasTwoWords()) {
        findPair(word(parts[0].word), word(parts[1].word), near.maxGaps());
        return;
      }
      for (Part part : parts) {
        part.find();
      }
      switch (rule) {
        case Word _ -> copy(word(word));
        case Near near when near.order() == Order.ORDERED -> findOrdered(near.maxGaps());
        case Near near -> findUnordered(near.maxGaps());
        case AnyOf _ -> merge();
        case Widened wide -> widen(parts[0], wide);
        case First first -> keepIf(part -> part.end() <= first.end());
        case Filtered filtered -> keepIf(part -> part.stands(filtered.relation(), parts[1]));
        case Chain _ -> throw new IllegalArgumentException("only intervals have chains");
      }
    }

    private boolean hasTwoWords() {
      return parts.length == 2 && parts[0].word >= 0 && parts[1].word >= 0;
    }

    private boolean hasMore() {
      return at < found.count();
    }

    private int start() {
      return found.start(at);
    }

    private int end() {
      return found.end(at);
    }

    private boolean skipToStart(int least) {
      while (hasMore() && start() < least) {
        at++;
      }
      return hasMore();
    }

    private boolean skipToEnd(int least) {
      while (hasMore() && end() < least) {
        at++;
      }
      return hasMore();
    }

    private void copy(WordPositions own) {
      for (int i = 0; i < own.count; i++) {
        found.add(own.positions[i], own.positions[i] + 1, 0);
      }
    }

    /** Each match of the first part takes the next of each other part in turn. */
    private void findOrdered(int slop) {
      for (Part first = parts[0]; first.hasMore(); first.at++) {
        account.poll(parts.length);
        int end = first.end();
        int gaps = 0;
        for (int i = 1; i < parts.length; i++) {
          if (!parts[i].skipToStart(end)) {
            return;
          }
          gaps += parts[i].start() - end;
          end = parts[i].end();
        }
        if (gaps <= slop) {
          found.add(first.start(), end, gaps);
        }
      }
    }

    /** A window has one match of each part, and its earliest moves on. They may overlap. */
    private void findUnordered(int slop) {
      queueParts();
      if (earliest.size() < parts.length) {
        return;
      }
      int end = 0;
      long filled = 0;
      for (Part part : parts) {
        end = Math.max(end, part.end());
        filled += part.end() - part.start();
      }
      for (Part first = earliest.top(); ; first = earliest.updateTop()) {
        if (end - first.start() - filled <= slop) {
          found.add(first.start(), end, end - first.start());
        }
        filled -= first.end() - first.start();
        first.at++;
        if (!first.hasMore()) {
          return;
        }
        filled += first.end() - first.start();
        end = Math.max(end, first.end());
      }
    }

    /** The same for two words, with no branch that depends on their positions. */
    private void findPair(WordPositions one, WordPositions other, int slop) {
      found.reserve(one.count + other.count);
      // At one position, the word that moved last moves again, as in the queue.
      for (int i = 0, j = 0, otherMoves = 0; i < one.count && j < other.count; ) {
        int a = one.positions[i];
        int b = other.positions[j];
        int length = Math.abs(a - b) + 1;
        int start = Math.min(a, b);
        found.addReserved(start, start + length, length, (int) ((length - 3L - slop) >>> 63));
        otherMoves = (b - a - otherMoves) >>> 31;
        j += otherMoves;
        i += 1 - otherMoves;
      }
    }

    private void merge() {
      for (queueParts(); earliest.size() > 0; ) {
        Part first = earliest.top();
        found.add(first.found, first.at++);
        var _ = first.hasMore() ? earliest.updateTop() : earliest.pop();
      }
    }

    private void queueParts() {
      earliest.clear();
      for (Part part : parts) {
        if (part.hasMore()) {
          earliest.add(part);
        }
      }
    }

    private void widen(Part part, Widened by) {
      for (; part.hasMore(); part.at++) {
        found.add(part.start() - by.before(), part.end() + by.after(), 0);
      }
    }

    private void keepIf(Predicate<Part> test) {
      for (Part part = parts[0]; part.hasMore(); part.at++) {
        if (test.test(part)) {
          found.add(part.found, part.at);
        }
      }
    }

    private boolean stands(Relation relation, Part other) {
      return switch (relation) {
        case CONTAINING -> other.skipToStart(start()) && other.end() <= end();
        case CONTAINED_BY -> other.skipToEnd(end()) && other.start() <= start();
        case NOT_OVERLAPPING -> !other.skipToEnd(start() + 1) || other.start() >= end();
        default -> throw new IllegalArgumentException("only intervals have " + relation);
      };
    }
  }
}
