package quillstone.postings.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.Terms;

/** The documents of a Lucene segment from one number up to, but not including, another. */
public record Portion(StoredDocuments stored, int from, int to) {
  /** Cuts and groups Lucene segments so that each group's live documents fill one of ours. */
  public static List<List<Portion>> groups(
      List<StoredDocuments> segments, int maxDocuments, long maxTokens) throws IOException {
    var groups = new ArrayList<List<Portion>>();
    var group = new ArrayList<Portion>();
    double room = maxDocuments;
    for (StoredDocuments stored : segments) {
      int size = stored.reader().maxDoc();
      double weight = Math.max(1, (double) tokens(stored) / size * maxDocuments / maxTokens);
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

  private static long tokens(StoredDocuments stored) throws IOException {
    long tokens = 0;
    for (FieldInfo field : stored.reader().getFieldInfos()) {
      Terms terms = stored.reader().terms(field.name);
      tokens += terms == null ? 0 : terms.getSumTotalTermFreq();
    }
    return tokens;
  }
}
