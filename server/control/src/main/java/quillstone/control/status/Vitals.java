package quillstone.control.status;

/**
 * What a node says of itself for placement and rollouts. All of it is only a hint.
 *
 * @param process drawn at random at each start
 * @param ready whether it does the whole part of each of its roles, apart from its replicas
 * @param roomBytes what its disk can take before puts are in danger, which may be negative
 * @param heldBytes of its replicas
 */
public record Vitals(
    long process, boolean ready, long clockMillis, long roomBytes, long heldBytes) {
  /** Of a node that does not say. */
  public static final Vitals UNKNOWN = new Vitals(0, true, 0, Long.MAX_VALUE, 0);
}
