package quillstone.control.log;

/**
 * The furthest that a node has seen the controllers' log committed.
 *
 * @param cluster drawn at random when the cluster is created, and never 0
 */
public record Memory(long cluster, Position position) {
  /** Of a node that has never joined a cluster. */
  public static final Memory BLANK = new Memory(0, Position.START);

  /** Whether both are of a cluster, and not of the same one. */
  public boolean isForeignTo(long otherCluster) {
    return cluster != 0 && otherCluster != 0 && cluster != otherCluster;
  }
}
