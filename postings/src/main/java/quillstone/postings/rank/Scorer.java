package quillstone.postings.rank;

import quillstone.postings.row.Codes;
import quillstone.postings.row.Row;
import quillstone.postings.segment.Postings;

/**
 * A query's exact score for one row. As in Lucene, every score is a float, and each group of
 * clauses is added up as doubles and then rounded.
 */
sealed interface Scorer {
  float NO_MATCH = -1;

  /** The score of a row of this segment, or {@link #NO_MATCH}. */
  float score(Row row, int segment);

  /** A term, or a phrase: terms at rising distances from the first. Owned by one thread. */
  record Words(Lookup[] words, int[] distances, Bm25 bm25, int[] terms, short[] codes)
      implements Scorer {
    Words(Lookup[] words, int[] distances, Bm25 bm25) {
      this(words, distances, bm25, new int[words.length], new short[2 * words.length]);
    }

    @Override
    public float score(Row row, int segment) {
      int size = 0;
      for (int i = 0; i < words.length; i++) {
        Postings.OfTerm postings = words[i].in(segment);
        if (postings == null) {
          return NO_MATCH;
        }
        terms[i] = postings.term();
        size = Codes.write(terms[i], codes, size);
      }
      if (!row.seek(words[0].field())) {
        return NO_MATCH;
      }
      boolean adjacent = distances[words.length - 1] == words.length - 1;
      int frequency = adjacent ? row.count(codes, size) : row.countSpaced(terms, distances);
      return frequency == 0 ? NO_MATCH : bm25.score(frequency, row.length());
    }
  }

  record Range(int field, long min, long max, float boost) implements Scorer {
    @Override
    public float score(Row row, int segment) {
      return row.hasNumberIn(field, min, max) ? boost : NO_MATCH;
    }
  }

  record Constant(Scorer inner, float boost) implements Scorer {
    @Override
    public float score(Row row, int segment) {
      return inner.score(row, segment) < 0 ? NO_MATCH : boost;
    }
  }

  /**
   * Required, optional and excluded clauses.
   *
   * @param required must clauses, and filters, which were compiled to score 0
   */
  record Bool(Scorer[] required, Scorer[] optional, Scorer[] excluded, int minimumOptional)
      implements Scorer {
    /** Whether any one optional clause is enough for a match. */
    boolean isDisjunction() {
      return required.length == 0 && excluded.length == 0 && minimumOptional == 1;
    }

    @Override
    public float score(Row row, int segment) {
      double requiredSum = 0;
      for (Scorer clause : required) {
        float score = clause.score(row, segment);
        if (score < 0) {
          return NO_MATCH;
        }
        requiredSum += score;
      }
      for (Scorer clause : excluded) {
        if (clause.score(row, segment) >= 0) {
          return NO_MATCH;
        }
      }
      double optionalSum = 0;
      int matched = 0;
      for (Scorer clause : optional) {
        float score = clause.score(row, segment);
        if (score >= 0) {
          optionalSum += score;
          matched++;
        }
      }
      return matched < minimumOptional ? NO_MATCH : (float) requiredSum + (float) optionalSum;
    }
  }

  record DisMax(Scorer[] clauses, float tieBreaker) implements Scorer {
    @Override
    public float score(Row row, int segment) {
      float best = NO_MATCH;
      double others = 0;
      for (Scorer clause : clauses) {
        float score = clause.score(row, segment);
        others += Math.max(0, Math.min(best, score));
        best = Math.max(best, score);
      }
      return best < 0 ? NO_MATCH : (float) (best + others * tieBreaker);
    }
  }
}
