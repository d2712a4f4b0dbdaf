package quillstone.search.match;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.DocWindow;
import quillstone.index.segment.ImpactScale;
import quillstone.index.segment.Postings;

/**
 * A term or a phrase: a document needs a posting in each of its <em>parts</em>, whose impacts bound
 * its score. The rarest part can drive a pass.
 */
abstract class PostingsMatcher extends DrivingMatcher {
  /** Among more documents, it pays to find the best first. */
  private static final int MANY_TO_SCORE = 128;

  final Workspace space;
  final Bm25 bm25;

  /** The rarest first. */
  private final Postings[] parts;

  /** Whether the parts' densities add up to the bound. Otherwise the lowest sets it. */
  final boolean addsParts;

  private @Nullable Tier tiers;

  /** The rarest part, or a tier that has all the documents at hand. */
  private Postings first;

  PostingsMatcher(
      Workspace space,
      Postings[] rarestFirst,
      boolean addsParts,
      Bm25 bm25,
      float maxScore,
      boolean exact) {
    super(maxScore, rarestFirst[0].size(), exact);
    this.space = space;
    parts = rarestFirst;
    first = parts[0];
    this.addsParts = addsParts;
    this.bm25 = bm25;
  }

  /** Sorts them in place. */
  static Postings[] rarestFirst(Postings[] parts) {
    return FewItems.sort(parts, parts.length, Postings::size);
  }

  /** The highest impact that a document can have in all of these. */
  static int maxImpact(Postings[] parts) {
    int max = ImpactScale.MAX;
    for (Postings part : parts) {
      max = Math.min(max, part.maxImpact());
    }
    return max;
  }

  @Override
  final void narrow(DocWindow window, double need) {
    int minImpact = minImpact(need);
    for (int i = 0; i < parts.length && (i == 0 || !window.isEmpty()); i++) {
      space.account.poll(window.words());
      parts[i].retain(window, minImpact);
    }
  }

  @Override
  final void prune(DocWindow window, Bar bar, int segmentSize) {
    narrow(window, bar.need());
    if (parts.length == 1 && bar.limit() > 0 && window.count() > MANY_TO_SCORE) {
      pruneBySums(window, bar, segmentSize, true);
    }
  }

  final Postings rarest() {
    return parts[0];
  }

  /** The rarest part, or the shortest of its tiers that has every posting with this impact. */
  final Tier source(int minImpact) {
    Tier source = tiers();
    while (source.better != null && source.better.minImpact <= minImpact) {
      source = source.better;
    }
    return source;
  }

  @Override
  final Tier source(int minImpact, Scope scope) {
    return source(minImpact);
  }

  @Override
  final int firstImpactAbove(float score) {
    return bm25.firstImpactAbove(score);
  }

  @Override
  final void lookUpIn(@Nullable Tier tier) {
    first = tier == null ? parts[0] : tier.postings;
  }

  private Tier tiers() {
    if (tiers == null) {
      tiers = new Tier(parts[0]);
    }
    return tiers;
  }

  /** No document with a lower impact in any part meets the need. */
  @Override
  final int minImpact(double need) {
    return addsParts ? ImpactScale.MIN : bm25.minImpact(need);
  }

  /** Whether it occurs no more often than each part, and a whole number of times. */
  boolean isBoundByLengths() {
    return true;
  }

  /** Like {@link #collect}, for the documents that have this impact or more in every part. */
  final void collectFrom(int minImpact, DocWindow among, DocWindow found) {
    if (maxImpact(parts) < minImpact) {
      return;
    }
    space.account.poll((long) among.words() * parts.length);
    if (parts.length == 1) {
      parts[0].collect(among, minImpact, found);
      return;
    }
    DocWindow left = found.spareCopyOf(among);
    for (Postings part : parts) {
      part.retain(left, minImpact);
    }
    found.addAll(left);
  }

  @Override
  final void nominate(DocBatch batch) {
    if (parts.length > 1) {
      for (int i = 0; i < batch.size; i++) {
        batch.indexes[i] = i;
      }
      batch.size = findInOtherParts(batch, batch.size);
      for (int i = 0; i < batch.size; i++) {
        batch.docs[i] = batch.docs[batch.indexes[i]];
      }
    }
    bm25.boundAll(batch);
  }

  @Override
  final void check(DocBatch batch, double least, boolean required) {
    int present = find(batch);
    int[] docs = batch.docs;
    double[] scores = batch.scores;
    if (required) {
      int kept = 0;
      for (int p = 0; p < present; p++) {
        int i = batch.indexes[p];
        double score = scores[i] + bm25.boundOfImpact(batch.impacts[p]);
        docs[kept] = docs[i];
        scores[kept] = score;
        kept += DocBatch.oneIfAtLeast(score, least);
      }
      batch.size = kept;
    } else {
      for (int p = 0; p < present; p++) {
        scores[batch.indexes[p]] += bm25.boundOfImpact(batch.impacts[p]);
      }
      batch.retainFrom(least);
    }
  }

  @Override
  final void score(DocBatch batch, Precision precision) {
    int present = find(batch);
    batch.setScores(NO_MATCH);
    boolean unscored = precision == Precision.MATCHES || maxScore == 0;
    if (precision == Precision.IMPACTS || (unscored && (narrowsExactly || !precision.isExact()))) {
      bm25.boundImpacts(batch, present);
    } else if (present > 0) {
      scorePresent(batch, present, precision, unscored);
    }
  }

  /** Scores more closely than by impacts the documents that {@link #find} has listed. */
  abstract void scorePresent(DocBatch batch, int present, Precision precision, boolean unscored);

  /** Lists the indexes and impacts of the documents with all parts, and returns their number. */
  final int find(DocBatch batch) {
    space.account.poll((long) batch.size * parts.length);
    int present = first.find(batch.docs, batch.size, batch.indexes, batch.impacts);
    toImpacts(first, batch.impacts, present);
    return findInOtherParts(batch, present);
  }

  private int findInOtherParts(DocBatch batch, int count) {
    int present = count;
    for (int part = 1; part < parts.length && present > 0; part++) {
      DocBatch own = batch.spare();
      for (int p = 0; p < present; p++) {
        own.counts[p] = batch.docs[batch.indexes[p]];
      }
      present = parts[part].find(own.counts, present, own.indexes, own.impacts);
      toImpacts(parts[part], own.impacts, present);
      for (int p = 0; p < present; p++) {
        int before = batch.impacts[own.indexes[p]];
        batch.indexes[p] = batch.indexes[own.indexes[p]];
        batch.impacts[p] =
            addsParts ? ImpactScale.sum(before, own.impacts[p]) : Math.min(before, own.impacts[p]);
      }
    }
    return present;
  }

  /** A filter has no use for its impacts. */
  private void toImpacts(Postings part, int[] ranks, int count) {
    if (maxScore > 0) {
      part.toImpacts(ranks, count);
    } else {
      Arrays.fill(ranks, 0, count, ImpactScale.MAX);
    }
  }
}
