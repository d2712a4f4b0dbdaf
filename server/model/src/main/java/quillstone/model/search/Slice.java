package quillstone.model.search;

import quillstone.model.cluster.ShardSet;

/**
 * One of so many parts of a collection, which clients walk side by side. Each has whole shards, so
 * a document stays in its slice however it is edited, and a page asks only those shards.
 */
public record Slice(int id, int count) {
  public Slice {
    if (id < 0 || id >= count) {
      throw new IllegalArgumentException("there is no slice " + id + " of " + count);
    }
  }

  /** A run of the collection's shards, as copysets hold them. It is empty if they are too few. */
  public ShardSet of(ShardSet collection) {
    int first = collection.next(0);
    long shards = collection.size();
    return ShardSet.range(
        first + (int) (shards * id / count), first + (int) (shards * (id + 1) / count));
  }
}
