package quillstone.replication.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.freshness.LogPosition;
import quillstone.model.freshness.Mark;

/**
 * For each shard, a position in each of a few nodes' logs. Shards at the same position share an
 * entry, so there are usually as many entries as peers. Immutable.
 */
public record Cursors(List<Cursor> entries) {
  public static final Cursors NONE = new Cursors(List.of());

  /** No shard is in two entries of one node. */
  public record Cursor(NodeId node, ShardSet shards, LogPosition position) {}

  /** The shards whose cursor on the node is at or past the position. */
  public ShardSet reaching(NodeId node, LogPosition position) {
    ShardSet shards = ShardSet.EMPTY;
    for (Cursor cursor : entries) {
      if (cursor.node.equals(node) && !cursor.position.isBefore(position)) {
        shards = shards.union(cursor.shards);
      }
    }
    return shards;
  }

  /** Whether these cursors claim at least all that the others do. */
  public boolean covers(Cursors others) {
    return others.entries.stream()
        .allMatch(cursor -> reaching(cursor.node, cursor.position).containsAll(cursor.shards));
  }

  /** The mark's shards whose cursors have reached it in neither log. */
  public ShardSet shortOf(Mark mark) {
    return mark.shards()
        .minus(reaching(mark.first(), mark.inFirst()))
        .minus(reaching(mark.second(), mark.inSecond()));
  }

  /** The earliest of these shards' cursors on the node, and those that are there. */
  public Cursor earliest(NodeId node, ShardSet shards) {
    ShardSet without = shards.minus(reaching(node, LogPosition.START));
    Cursor earliest = new Cursor(node, without, LogPosition.START);
    for (Cursor cursor : entries) {
      if (cursor.node.equals(node)
          && cursor.shards.intersects(shards)
          && (earliest.shards.isEmpty() || cursor.position.isBefore(earliest.position))) {
        earliest = new Cursor(node, cursor.shards.intersect(shards), cursor.position);
      }
    }
    return earliest;
  }

  /** These cursors, with none of the shards' on the node left before the position. */
  public Cursors raised(NodeId node, ShardSet shards, LogPosition position) {
    ShardSet moving = shards.minus(reaching(node, position));
    if (moving.isEmpty()) {
      return this;
    }
    var edited = new ArrayList<Cursor>();
    ShardSet there = moving;
    for (Cursor cursor : entries) {
      if (!cursor.node.equals(node)) {
        edited.add(cursor);
      } else if (cursor.position.equals(position)) {
        there = there.union(cursor.shards);
      } else if (!moving.containsAll(cursor.shards)) {
        edited.add(new Cursor(node, cursor.shards.minus(moving), cursor.position));
      }
    }
    edited.add(new Cursor(node, there, position));
    return new Cursors(edited);
  }

  /** The further of each two cursors. */
  public Cursors merged(Cursors other) {
    Cursors merged = this;
    for (Cursor cursor : other.entries) {
      merged = merged.raised(cursor.node, cursor.shards, cursor.position);
    }
    return merged;
  }

  /** The cursors of these shards alone. */
  public Cursors about(ShardSet shards) {
    return new Cursors(
        entries.stream()
            .filter(cursor -> cursor.shards.intersects(shards))
            .map(
                cursor -> new Cursor(cursor.node, cursor.shards.intersect(shards), cursor.position))
            .toList());
  }

  /** Without these shards' cursors on the chosen nodes. */
  public Cursors without(ShardSet shards, Predicate<NodeId> nodes) {
    return new Cursors(
        entries.stream()
            .map(
                c ->
                    nodes.test(c.node) ? new Cursor(c.node, c.shards.minus(shards), c.position) : c)
            .filter(cursor -> !cursor.shards.isEmpty())
            .toList());
  }
}
