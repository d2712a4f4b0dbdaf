package quillstone.control.log;

/**
 * The furthest that a node has seen the controllers' log committed.
 *
 * @param cluster drawn at random when the cluster is created, and never 0
 */
public record Memory(long cluster, Position position) {
  /** Of a node that has never joined a cluster. */
  public static final Memory BLANK = new Memory(0, Position.START);

  /** Whether two cluster ids agree, where 0 stands for a disk that may yet join any cluster. */
  public static boolean areOfOneCluster(long first, long second) {
    return first == 0 || second == 0 || first == second;
  }
}
