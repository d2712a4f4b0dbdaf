package quillstone.node;

import java.util.BitSet;
import java.util.regex.Pattern;
import quillstone.engine.IndexSettings;
import quillstone.model.runtime.HeapAccount;

/**
 * Divides a node's cores among its search threads. Left to itself, Linux in a virtual machine wakes
 * one on a core that is busy rather than on one that is idle, and they then wait for each other
 * beside idle cores. See journal/cores-for-searches.md.
 *
 * @param cores those that the JVM counts, which a quota or other nodes make fewer than it may run
 *     on
 */
record CoreShares(int cores, int searchThreads) {
  private static final Pattern SEARCH_THREAD = Pattern.compile("index-search-(\\d+)\\s*");

  static CoreShares ofThisNode() {
    int cores = Runtime.getRuntime().availableProcessors();
    return new CoreShares(
        cores, IndexSettings.forMachine(cores, HeapAccount.processBytes()).searchThreads());
  }

  /**
   * Where a thread may run. All but the regular search threads may run anywhere, and so may those
   * of a node that shares its cores, since it cannot know which are free.
   */
  BitSet of(String thread, BitSet allowed) {
    var numbered = SEARCH_THREAD.matcher(thread);
    int place = numbered.matches() ? Integer.parseInt(numbered.group(1)) - 1 : searchThreads;
    int count = allowed.cardinality();
    if (place >= searchThreads || count > cores || count < searchThreads) {
      return allowed;
    }
    int[] all = allowed.stream().toArray();
    var share = new BitSet();
    for (int i = place; i < count; i += searchThreads) {
      share.set(all[i]);
    }
    return share;
  }
}
