package quillstone.postings.load;

import java.util.ArrayList;
import java.util.List;

/** Stored documents from one number up to, but not including, another. */
public record Portion(StoredDocuments stored, int from, int to) {
  /** Cuts and groups the documents, so that each group has at most so many that are wanted. */
  public static List<List<Portion>> groups(List<StoredDocuments> all, int maxDocuments) {
    var groups = new ArrayList<List<Portion>>();
    var group = new ArrayList<Portion>();
    int room = maxDocuments;
    for (StoredDocuments stored : all) {
      int from = 0;
      for (int document = 0; document < stored.size(); document++) {
        if (stored.isWanted(document) && --room == 0) {
          group.add(new Portion(stored, from, document + 1));
          groups.add(group);
          group = new ArrayList<>();
          room = maxDocuments;
          from = document + 1;
        }
      }
      group.add(new Portion(stored, from, stored.size()));
    }
    groups.add(group);
    return groups;
  }
}
