package quillstone.search.match;

import java.util.Arrays;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Segment;
import quillstone.search.proximity.RuleFinder;
import quillstone.search.proximity.RuleShape.Need;

/** A {@link Query.Proximity}. The frequencies of its words bound its own. */
final class RuleMatcher extends Matcher {
  private final RuleClause clause;
  private final RuleFinder finder;
  private final Segment segment;
  private final FieldIndex field;
  private final RuleWord[] words;

  /** Of each word, in the document at hand. */
  private final double[] counts;

  RuleMatcher(
      RuleClause clause, Segment segment, FieldIndex field, RuleWord[] words, long estimate) {
    super((float) clause.ceiling, estimate, false);
    this.clause = clause;
    this.segment = segment;
    this.field = field;
    this.words = words;
    finder = clause.finder;
    counts = new double[words.length];
  }

  @Override
  void narrow(DocWindow window, double need) {
    retain(window, finder.shape().need());
  }

  private void retain(DocWindow window, Need need) {
    if (window.isEmpty()) {
      return;
    }
    if (need.word() >= 0) {
      words[need.word()].narrow(window);
    } else if (need.all()) {
      Arrays.setAll(counts, i -> words[i].size());
      Need[] parts = need.parts().toArray(new Need[0]);
      for (Need part : FewItems.sort(parts, parts.length, each -> (int) each.least(counts))) {
        retain(window, part);
      }
    } else {
      DocWindow found = window.emptySpare();
      for (Need part : need.parts()) {
        DocWindow left = found.spareCopyOf(window);
        retain(left, part);
        found.addAll(left);
      }
      window.retainAll(found);
    }
  }

  @Override
  void score(DocBatch batch, Precision precision) {
    // Positions are far cheaper than the text that a passage needs, and so are read for a bound.
    boolean readsPositions =
        precision.isExact() || (precision == Precision.LENGTHS && finder.shape().endsInPassage());
    for (RuleWord word : words) {
      word.locate(batch, readsPositions);
    }
    for (int i = 0; i < batch.size; i++) {
      int doc = batch.docs[i];
      float frequency = readsPositions ? frequency(i, doc, precision) : maxFrequency(i, doc);
      batch.scores[i] = frequency == 0 ? NO_MATCH : clause.score(frequency, field, doc);
    }
  }

  private float maxFrequency(int index, int doc) {
    int norm = field.norm(doc);
    for (int word = 0; word < words.length; word++) {
      counts[word] = words[word].maxFrequency(index, field.impactScale(), norm);
    }
    return finder.shape().maxFrequency(counts);
  }

  private float frequency(int index, int doc, Precision precision) {
    for (int word = 0; word < words.length; word++) {
      counts[word] = words[word].isIn(index) ? 1 : 0;
    }
    if (finder.shape().need().least(counts) == 0) {
      return 0;
    }
    for (int word = 0; word < words.length; word++) {
      words[word].read(index, finder.word(word));
    }
    boolean firstOnly = precision == Precision.MATCHES || maxScore == 0;
    RuleFinder.Passages passages =
        precision.isExact() ? clause.passages.of(segment, doc, firstOnly) : (_, _, _) -> true;
    return finder.find(passages, firstOnly).frequency();
  }
}
