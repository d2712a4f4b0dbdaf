package quillstone.search.match;

import quillstone.index.segment.DocWindow;

/** The score that a segment's documents have to reach, and the rule for those that only tie. */
public interface TieBar {
  float score();

  /** Keeps at least the documents that would be hits with exactly that score. */
  void retainWinners(DocWindow window);
}
