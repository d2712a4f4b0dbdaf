package quillstone.model.schema;

/**
 * Says that an index of this cluster is another cluster's {@link Standby}.
 *
 * @param cluster and {@code collection} tell whose
 * @param whole whether it has been given the takedowns from before it was added
 * @param fenced whether it takes no more, so that the other cluster acknowledges no more
 */
public record HeldStandby(
    int index, String cluster, String collection, boolean whole, boolean fenced) {}
