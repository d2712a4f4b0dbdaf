package quillstone.model.cluster;

import java.util.stream.Stream;

/**
 * What every node of a cluster understands. A release that adds a message, a command or a component
 * that must not be skipped raises {@link #LATEST}, and uses it only once the cluster has got there.
 */
public final class FeatureVersion {
  /** This build's. Members that the first release registered have 0. */
  public static final int LATEST = 9;

  /** From here on collections can be created and deleted. */
  public static final int COLLECTIONS = 4;

  /** From here on the controllers record, and check, where each collection's documents are from. */
  public static final int PROVENANCE = 5;

  /** From here on the record of copies keeps the order in which collections have served a name. */
  public static final int SUCCESSION = 6;

  /** From here on one command can change the mappings of several collections. */
  public static final int JOINT_REMAPS = 7;

  /** From here on the ids that a restore is about to take down can be held. */
  public static final int HOLDS = 7;

  /** From here on data nodes store the catalog, and an accepted loss adopts their latest. */
  public static final int KEPT_CATALOG = 8;

  /** From here on a restore stages its new takedowns, and joins them to its lineage once. */
  public static final int LATE_JOIN = 8;

  /** From here on a lineage may have standbys, and its last backup is on record. */
  public static final int OFFSITE = 8;

  /** From here on a reindex is on record before it checks anything. */
  public static final int EARLY_COPIES = 8;

  /** From here on a document's routing is stored and checked. */
  public static final int ROUTING = 8;

  /** From here on a write that creates or deletes a document makes the others of its id wait. */
  public static final int EXACT_EXISTENCE = 8;

  /** From here on a scroll lists its matches when it opens. */
  public static final int SCROLL_LISTS = 8;

  /** From here on new collections get the third revision of the analyzers. */
  public static final int THIRD_READING = 8;

  /**
   * From here on the controllers know each node's data folder, and wait for one that it has left.
   */
  public static final int FOLDERS = 8;

  /** From here on a mapping records which of its fields came after documents could store them. */
  public static final int LATE_FIELDS = 8;

  /** From here on placement can be held, and several nodes drained by one command. */
  public static final int ROLLOUTS = 8;

  /** From here on a census counts every word. */
  public static final int WHOLE_CENSUS = 8;

  /** From here on a mapping may hide paths, and have aliases, default fields and more analyzers. */
  public static final int ARCHIVE_MAPPINGS = 8;

  /** From here on the set of controllers can change. */
  public static final int CONTROLLER_SETS = 8;

  /** From here on a node is not sent the mappings and aliases that it has. */
  public static final int OMISSIONS = 8;

  /** From here on a lineage settles without its standbys, and knows whose takedowns it lacks. */
  public static final int COVERAGE = 9;

  /** From here on a change of aliases is rejected if those that it was chosen by have changed. */
  public static final int NAMES_SEEN = 9;

  /** From here on a takedown ends a move of an alias that would leave it behind. */
  public static final int PARTINGS = 9;

  /** From here on a refused reindex is on record even if one of its two sides is unknown. */
  public static final int REFUSED_COPIES = 9;

  /** From here on an index that is deleted in favour of no whole copy is kept for a while. */
  public static final int REPLACED_INDICES = 9;

  /** From here on the record of copies says whether a reindex made up external versions. */
  public static final int PLAIN_COPIES = 9;

  /**
   * From here on a routed collection orders by ballot, and a put with no routing answers to none.
   */
  public static final int ROUTED_ORDER = 9;

  /** From here on shards match the fuzzy words and later fields of an alias's filter themselves. */
  public static final int WHOLE_FILTERS = 9;

  /** From here on an accepted loss records what it has made up for, and late nodes are checked. */
  public static final int ANCESTRY = 9;

  /**
   * From here on the catalog says which lineages have taken an alias's writes, and since when the
   * members of each have been together.
   */
  public static final int LINEAGE_HISTORY = 9;

  /** From here on a slice has the same ids whatever the number of shards. */
  public static final int SLICES_BY_IDS = 9;

  /** From here on a takedown with an even external version has an open receipt. */
  public static final int REOPENED_RECEIPTS = 9;

  /** From here on a cluster and its standbys keep agreeing on tokens, which a clone lacks. */
  public static final int BATONS = 9;

  private FeatureVersion() {}

  /**
   * A cluster's is the lowest of its members', present or away. It never falls, because no node
   * below it is registered.
   */
  public static int of(Stream<Member> members) {
    return members.mapToInt(Member::featureVersion).min().orElse(0);
  }
}
