package quillstone.search.match;

import java.util.ArrayList;
import java.util.List;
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

  /** The model must match. It uses the thread's batch. */
  TieModel(Matcher root, int doc) {
    bound = root.score(doc, Precision.LENGTHS);
    addRivals(root, doc);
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

  private void addRivals(Matcher clause, int doc) {
    List<Matcher> addends = clause.addends();
    for (Matcher addend : addends) {
      addRivals(addend, doc);
    }
    float own = addends.isEmpty() ? clause.score(doc, Precision.LENGTHS) : clause.maxScore;
    if (own >= clause.maxScore) {
      return;
    }
    int minImpact = ImpactScale.MIN;
    if (own >= 0 && clause instanceof PostingsMatcher postings && postings.isBoundByLengths()) {
      var length = new Length(postings.bm25.field, postings.bm25.field.norm(doc));
      if (!lengths.contains(length)) {
        lengths.add(length);
      }
      minImpact = postings.bm25.firstImpactAbove(own, length.norm);
    }
    if (minImpact <= ImpactScale.MAX) {
      rivals.add(new Rival(clause, minImpact));
    }
  }
}
