package quillstone.search.proximity;

import static quillstone.search.proximity.WordPositions.NONE;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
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
   * @param taken the positions that its {@link #rivals} have, but for those before then
   */
  private record Progress(int place, Set<Integer> taken) {}

  /** The positions that its words have so far. */
  private record Reach(int first, int last) {}

  private final Near phrase;

  /**
   * The words that may not share a position: any that is repeated, and those that it is a choice
   * among. One word of a text may be indexed as several of them.
   */
  private final BitSet rivals = new BitSet();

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
    int[] mentions = new int[shape().words().size()];
    numbersIn(phrase).forEach(number -> mentions[number]++);
    noteRivals(phrase, mentions);
  }

  private void noteRivals(ProximityRule rule, int[] mentions) {
    if (!(rule instanceof Word || rule instanceof AnyOf)) {
      ProximityRule.partsOf(rule).forEach(part -> noteRivals(part, mentions));
    } else if (numbersIn(rule).anyMatch(number -> mentions[number] > 1)) {
      numbersIn(rule).forEach(rivals::set);
    }
  }

  /** One for each mention of a word. */
  private IntStream numbersIn(ProximityRule rule) {
    return rule instanceof Word(Query terms)
        ? IntStream.of(shape().numberOf(terms))
        : ProximityRule.partsOf(rule).stream().flatMapToInt(this::numbersIn);
  }

  @Override
  public Extents find(Passages unused, boolean firstOnly) {
    found.clear();
    from = 0;
    int start = -phrase.maxGaps();
    while (true) {
      shift = NONE;
      var ends = follow(phrase, Map.of(new Progress(start, Set.of()), new Reach(NONE, -1)));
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
          int position = word(number).firstFrom(Math.max(from, progress.place));
          while (rivals.get(number) && progress.taken.contains(position)) {
            position = word(number).firstFrom(position + 1);
          }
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
    var taken = new HashSet<>(before.taken);
    if (rivals.get(number)) {
      taken.add(position);
    }
    taken.removeIf(each -> each <= before.place);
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
