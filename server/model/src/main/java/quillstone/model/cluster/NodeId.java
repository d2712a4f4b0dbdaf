package quillstone.model.cluster;

/** A node's name, unique in its cluster and kept across restarts. */
public record NodeId(String name) implements Comparable<NodeId> {
  public NodeId {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("a node's name must not be empty");
    }
  }

  @Override
  public int compareTo(NodeId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
