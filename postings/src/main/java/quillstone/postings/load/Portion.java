package quillstone.postings.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.IOFunction;

/** The documents of a Lucene segment from one number up to, but not including, another. */
public record Portion(StoredDocuments stored, int from, int to) {
  /** Cuts and groups Lucene segments so that each group's live documents fill one of ours. */
  public static List<List<Portion>> groups(
      List<StoredDocuments> segments, int maxDocuments, long maxTokens, long maxTerms)
      throws IOException {
    var groups = new ArrayList<List<Portion>>();
    var group = new ArrayList<Portion>();
    double room = maxDocuments;
    for (StoredDocuments stored : segments) {
      int size = stored.reader().maxDoc();
      double tokens = sum(stored, Terms::getSumTotalTermFreq);
      double fills = Math.max(tokens / maxTokens, ownTerms(stored) / maxTerms);
      double weight = Math.max(1, fills / size * maxDocuments);
      int from = 0;
      for (int document = 0; document < size; document++) {
        room -= stored.live().test(document) ? weight : 0;
        if (room < 1) {
          group.add(new Portion(stored, from, document + 1));
          groups.add(group);
          group = new ArrayList<>();
          room = maxDocuments;
          from = document + 1;
        }
      }
      if (from < size) {
        group.add(new Portion(stored, from, size));
      }
    }
    groups.add(group);
    return groups;
  }

  /** Estimates the terms that no other segment has: the more its documents share, the fewer. */
  private static double ownTerms(StoredDocuments stored) throws IOException {
    double terms = sum(stored, Terms::size);
    return terms * terms / Math.max(1, sum(stored, Terms::getSumDocFreq));
  }

  private static long sum(StoredDocuments stored, IOFunction<Terms, Long> ofField)
      throws IOException {
    long sum = 0;
    for (FieldInfo field : stored.reader().getFieldInfos()) {
      Terms terms = stored.reader().terms(field.name);
      sum += terms == null ? 0 : ofField.apply(terms);
    }
    return sum;
  }
}
