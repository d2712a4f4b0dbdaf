package quillstone.search.proximity;

import static quillstone.search.proximity.WordPositions.NONE;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import quillstone.model.search.ProximityRule;
import quillstone.model.search.ProximityRule.AnyOf;
import quillstone.model.search.ProximityRule.Near;
import quillstone.model.search.ProximityRule.Widened;
import quillstone.model.search.ProximityRule.Word;
import quillstone.model.search.Query;
import quillstone.search.account.SearchAccount;

/**
 * Finds a {@link ProximityRule.Order#SLOPPY} phrase, without multiplying its choices out. A reading
 * matches if it can be laid on the text so that each word is at its place, or at most the slop
 * after it. All readings are followed together, and those that have come to the same are one.
 */
final class PhraseFinder extends RuleFinder {
  private static final int PROGRESS_BYTES = 192;
  private static final int ENTRY_BYTES = 80;

  /**
   * All that the rest of a reading depends on.
   *
   * @param place of its next word
   * @param taken by the number of a repeated word, its last position, unless that is before then
   */
  private record Progress(int place, Map<Integer, Integer> taken) {}

  /** The positions that its words have so far. */
  private record Reach(int first, int last) {}

  private final Near phrase;
  private final int[] mentions;
  private final Extents found;

  /** Matches do not overlap, so no word is taken before this. */
  private int from;

  /** How much later the phrase must be laid before any reading that failed can get further. */
  private int shift;

  private long chargedBytes;

  PhraseFinder(Query.Proximity query, SearchAccount account) {
    super(new RuleShape(query), account);
    phrase = (Near) query.rule();
    found = new Extents(account);
    mentions = new int[shape().words().size()];
    countMentions(phrase);
  }

  private void countMentions(ProximityRule rule) {
    if (rule instanceof Word(Query terms)) {
      mentions[shape().numberOf(terms)]++;
    }
    ProximityRule.partsOf(rule).forEach(this::countMentions);
  }

  @Override
  public Extents find(Passages unused, boolean firstOnly) {
    found.clear();
    from = 0;
    int start = -phrase.maxGaps();
    while (true) {
      shift = NONE;
      var ends = follow(phrase, Map.of(new Progress(start, Map.of()), new Reach(NONE, -1)));
      account.refund(chargedBytes);
      chargedBytes = 0;
      if (!ends.isEmpty()) {
        var end = ends.entrySet().iterator().next();
        Reach reach = end.getValue();
        from = reach.last + 1;
        int length = end.getKey().place - start;
        found.add(reach.first, from, Math.max(0, from - reach.first - length));
      }
      if (ends.isEmpty() ? shift == NONE : firstOnly) {
        return found;
      }
      start = ends.isEmpty() ? start + shift : from - phrase.maxGaps();
    }
  }

  /** What becomes of these readings when they go on with the rule. */
  private Map<Progress, Reach> follow(ProximityRule rule, Map<Progress, Reach> before) {
    if (before.isEmpty()) {
      return before;
    }
    return switch (rule) {
      case Word(Query terms) -> followWord(shape().numberOf(terms), before);
      case Near row -> {
        Map<Progress, Reach> after = before;
        for (ProximityRule part : row.parts()) {
          after = follow(part, after);
        }
        yield after;
      }
      case AnyOf any -> {
        var after = new LinkedHashMap<Progress, Reach>();
        any.parts().forEach(part -> follow(part, before).forEach(after::putIfAbsent));
        yield after;
      }
      case Widened wide -> skip(wide.after(), follow(wide.rule(), skip(wide.before(), before)));
      default -> throw new IllegalArgumentException("a phrase has only words and choices");
    };
  }

  /** The earliest position that is free leaves the most to a later mention of the word. */
  private Map<Progress, Reach> followWord(int number, Map<Progress, Reach> before) {
    var after = new LinkedHashMap<Progress, Reach>();
    before.forEach(
        (progress, reach) -> {
          account.poll(1 + progress.taken.size());
          int free = Math.max(from, progress.taken.getOrDefault(number, -1) + 1);
          int position = word(number).firstFrom(Math.max(free, progress.place));
          int latest = progress.place + phrase.maxGaps();
          if (position <= latest) {
            after.putIfAbsent(
                took(progress, number, position),
                new Reach(Math.min(reach.first, position), Math.max(reach.last, position)));
          } else if (position != NONE) {
            shift = Math.min(shift, position - latest);
          }
        });
    return after;
  }

  private Progress took(Progress before, int number, int position) {
    var taken = new HashMap<>(before.taken);
    if (mentions[number] > 1) {
      taken.put(number, position);
    }
    taken.values().removeIf(each -> each <= before.place);
    long bytes = PROGRESS_BYTES + (long) ENTRY_BYTES * taken.size();
    account.charge(bytes);
    chargedBytes += bytes;
    return new Progress(before.place + 1, taken);
  }

  private static Map<Progress, Reach> skip(int places, Map<Progress, Reach> before) {
    var after = new LinkedHashMap<Progress, Reach>();
    before.forEach(
        (each, reach) -> after.put(new Progress(each.place + places, each.taken), reach));
    return after;
  }
}
