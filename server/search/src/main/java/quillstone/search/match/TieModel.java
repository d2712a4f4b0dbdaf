package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.ImpactScale;

/**
 * One document that stands for many, as a copy of a form does for the others, or one title "A v. B"
 * for all. No score falls when that of a leaf rises, so a document that beats the model in no leaf
 * scores no more than it does. Impacts tell that for 64 documents at a time, among those that have
 * the model's lengths.
 */
final class TieModel {
  private record Length(FieldIndex field, int norm) {}

  /** A leaf that may give more than the model has, if its impact is at least this. */
  private record Rival(Matcher leaf, int minImpact) {}

  /** The model's score, or more if its impacts and lengths leave that in doubt. */
  final float bound;

  private final List<Length> lengths = new ArrayList<>();
  private final List<Rival> rivals = new ArrayList<>();

  /** From this impact on, the driver of its pass gives more than it does the model. */
  private int driversRival = ImpactScale.MAX + 1;

  /** The model must match. It uses the thread's batch. */
  TieModel(Matcher root, int doc) {
    this(root, doc, null);
  }

  /** One for the documents of the group's current segment for which a pass's driver counts. */
  TieModel(Matcher root, int doc, @Nullable GroupMatcher driver) {
    bound = root.score(doc, Precision.LENGTHS);
    addRivals(root, doc, driver);
  }

  /** False if the driver may give more to every posting. */
  boolean tellsTies() {
    return driversRival > ImpactScale.MIN;
  }

  /**
   * Lists the driver's postings that score no more than the bound.
   *
   * @param alike gets their documents, and for scores their places among the postings
   */
  void findNoBetter(DocBatch postings, DocBatch alike) {
    int count = 0;
    for (int i = 0; i < postings.size; i++) {
      alike.docs[count] = postings.docs[i];
      alike.scores[count] = i;
      count += (postings.impacts[i] - driversRival) >>> 31;
    }
    alike.size = count;
    for (Length length : lengths) {
      for (int i = 0; i < alike.size; i++) {
        alike.counts[i] = length.field.norm(alike.docs[i]);
      }
      for (int i = 0; i < alike.size; i++) {
        alike.scores[i] -= DocBatch.LENGTH * (alike.counts[i] ^ length.norm);
      }
      alike.retainFrom(0);
    }
    for (int r = 0; r < rivals.size() && alike.size > 0; r++) {
      removeBetter(rivals.get(r), alike);
    }
  }

  private static void removeBetter(Rival rival, DocBatch alike) {
    DocBatch own = alike.spare();
    if (rival.leaf instanceof PostingsMatcher postings) {
      for (int p = postings.find(own) - 1; p >= 0; p--) {
        if (own.impacts[p] >= rival.minImpact) {
          alike.scores[own.indexes[p]] = Matcher.NO_MATCH;
        }
      }
    } else {
      rival.leaf.score(own, Precision.IMPACTS);
      alike.ruleOut(own);
    }
    alike.retainFrom(0);
  }

  /** Keeps only documents that score no more than the bound. */
  void retainNoBetter(DocWindow window) {
    for (Length length : lengths) {
      length.field.retainNorm(window, length.norm);
    }
    DocWindow better = window.emptySpare();
    for (Rival rival : rivals) {
      if (rival.leaf instanceof PostingsMatcher postings) {
        postings.collectFrom(rival.minImpact, window, better);
      } else {
        rival.leaf.collect(window, 0, better);
      }
    }
    window.removeAll(better);
  }

  private void addRivals(Matcher clause, int doc, @Nullable GroupMatcher driver) {
    List<Matcher> addends = clause.addends();
    for (Matcher addend : addends) {
      if (!addend.isSpent() && (driver == null || addend.mayCountWith(driver))) {
        addRivals(addend, doc, driver);
      }
    }
    Matcher leaf = clause instanceof GroupMatcher group ? group.inCurrent() : clause;
    if (addends.isEmpty() && leaf != null) {
      int minImpact = rivalImpact(leaf, doc);
      if (clause.equals(driver)) {
        driversRival = minImpact;
      } else if (minImpact <= ImpactScale.MAX) {
        rivals.add(new Rival(leaf, minImpact));
      }
    }
  }

  /** The least impact with which the leaf may give more, among documents of the lengths. */
  private int rivalImpact(Matcher leaf, int doc) {
    float own = leaf.score(doc, Precision.LENGTHS);
    if (own >= leaf.maxScore) {
      return ImpactScale.MAX + 1;
    }
    if (own >= 0 && leaf instanceof PostingsMatcher postings && postings.isBoundByLengths()) {
      var length = new Length(postings.bm25.field, postings.bm25.field.norm(doc));
      if (!lengths.contains(length)) {
        lengths.add(length);
      }
      return postings.bm25.firstImpactAbove(own, length.norm);
    }
    return ImpactScale.MIN;
  }
}
