package quillstone.model.schema;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.wire.Added;

/**
 * The history of a cluster's copies. Collections that any chain of reindexes links are a
 * <em>family</em>. A name's <em>homes</em> are the collections that have its writes: those that
 * hold it, less its guests, and those that it has left. See journal/record-of-copies.md.
 *
 * @param edges in order of source and target
 * @param relatives by id. A deleted collection stays while it is a home
 * @param left for each name, the homes that it has left with no relative in their place
 * @param guests for each alias, the holders that got it beside a relative, and never its writes
 * @param handovers those that are not known to have ended
 * @param trailing by id, the shards of the collections that may have older versions of its
 *     documents: its copies, those that had a name before it, and their copies in turn
 * @param stale for each name, the shards of the collections that trailed a home when the name went
 *     on from there. No later home can tell which of their documents are out of date
 * @param firstRecorded the collections with a lower id are older than this record, or than a loss
 *     of entries that it may have had
 * @param announced the reindexes that were asked for, and have not begun to copy
 */
public record CopyRecord(
    List<Copy> edges,
    Map<Integer, Relative> relatives,
    Map<String, List<Integer>> left,
    Map<String, List<Integer>> guests,
    List<Handover> handovers,
    @Added(1) Map<Integer, ShardSet> trailing,
    @Added(2) Map<String, ShardSet> stale,
    @Added(3) int firstRecorded,
    @Added(4) List<Announced> announced) {
  /** One source of a reindex that is still at its checks, or got no further. */
  public record Announced(int source, int target, Copy.Run run) {
    /** In place of the source or the target of a refused request that named no such collection. */
    public static final int UNKNOWN = -1;

    public boolean links(int from, int to) {
      return source == from && target == to;
    }
  }

  /**
   * A name's writes have gone to a collection in this view, which takes none until the other, a
   * relative or not, answers in no earlier one.
   */
  public record Handover(int from, int to, long view) {}

  /**
   * A collection's place among its copies.
   *
   * @param filled the view in which the last reindex into it began, or 0
   * @param retired the view in which a name or its writes last passed to a relative, or 0
   * @param promoted the view in which they last came from one, or 0
   * @param fromBackup whether any chain of reindexes has brought it a backup's documents
   * @param replaced whether a request has deleted it, and it is only kept in case that was a
   *     mistake
   */
  public record Relative(
      int family,
      long filled,
      long retired,
      long promoted,
      @Added(1) boolean fromBackup,
      @Added(2) boolean replaced) {
    public Relative(int family, long filled, long retired, long promoted) {
      this(family, filled, retired, promoted, false, false);
    }

    public Relative inFamily(int united) {
      return new Relative(united, filled, retired, promoted, fromBackup, replaced);
    }

    public Relative filledIn(long view, boolean withBackup) {
      return new Relative(family, view, retired, promoted, fromBackup || withBackup, replaced);
    }

    public Relative retiredIn(long view) {
      return new Relative(family, filled, view, promoted, fromBackup, replaced);
    }

    public Relative promotedIn(long view) {
      return new Relative(family, filled, retired, view, fromBackup, replaced);
    }

    public Relative asReplaced(boolean now) {
      return new Relative(family, filled, retired, promoted, fromBackup, now);
    }

    public boolean isRetired() {
      return retired > promoted;
    }

    /** The last view from which another collection may have had newer versions, or 0. */
    public long superseded() {
      return Math.max(filled, retired);
    }
  }

  public CopyRecord recordedFrom(int first) {
    return new CopyRecord(
        edges, relatives, left, guests, handovers, trailing, stale, first, announced);
  }

  public @Nullable Copy edge(int source, int target) {
    return edges.stream()
        .filter(each -> each.source() == source && each.target() == target)
        .findFirst()
        .orElse(null);
  }

  /**
   * That edge, or else the way back that two collections need to trade their names, if the source
   * is a plain copy of the target alone.
   */
  public @Nullable Copy edgeForTrade(int source, int target) {
    Copy known = edge(source, target);
    Copy there = edge(target, source);
    return known == null && there != null && there.lacksOnlyRecent() && into(source).size() == 1
        ? there.reversed(there.since()).with(unopened -> unopened.revision = 0)
        : known;
  }

  public List<Copy> from(int source) {
    return edges.stream().filter(each -> each.source() == source).toList();
  }

  public List<Copy> into(int target) {
    return edges.stream().filter(each -> each.target() == target).toList();
  }

  public Relative relative(int id) {
    Relative known = relatives.get(id);
    return known == null ? new Relative(id, 0, 0, 0) : known;
  }

  /** Whether they are of one family, as a collection is with itself. */
  public boolean areKin(int one, int other) {
    return relative(one).family() == relative(other).family();
  }

  /** See {@link #trailing}. */
  public boolean trails(int id, int leader) {
    return trailing.getOrDefault(leader, ShardSet.EMPTY).contains(id);
  }

  /** Whether the one trails the other, and not the other way round as well. */
  public boolean precedes(int earlier, int later) {
    return trails(earlier, later) && !trails(later, earlier);
  }

  /** Whether a reindex that this record lacks may link their two families. */
  public boolean mayBeUnrecordedKin(int one, int other) {
    return !areKin(one, other)
        && Math.max(relative(one).family(), relative(other).family()) < firstRecorded;
  }

  /** Whether the last that befell either is that the one filled the other, or took its place. */
  public boolean supersedes(int one, int other) {
    long view = relative(other).superseded();
    Copy filling = edge(one, other);
    Copy retiring = edge(other, one);
    return view > relative(one).superseded()
        && ((filling != null && filling.begun() == view)
            || (retiring != null && retiring.swapped() == view));
  }

  /** The last view in which a name or its writes passed between it and a relative, or 0. */
  public long swappedAt(int id) {
    return Math.max(relative(id).retired(), relative(id).promoted());
  }

  /** Whether the source has been neither filled nor retired while the target was its copy. */
  public boolean sourceLeads(Copy edge) {
    return relative(edge.source()).superseded() < edge.since();
  }
}
