package quillstone.model.schema;

/**
 * Says that an index of this cluster is another cluster's {@link Standby}.
 *
 * @param cluster and {@code collection} tell whose
 * @param lineage the marks of that cluster's lineage, as far as their earlier takedowns have come.
 *     The index here does not bear them, or it would draw in every restore of that lineage, though
 *     it may be a drill's standby
 * @param fenced whether it takes no more, so that the other cluster acknowledges no more
 */
public record HeldStandby(
    int index, String cluster, String collection, LineageIdentity lineage, boolean fenced) {
  /** Whether it has been given the takedowns from before it was added. */
  public boolean whole() {
    return !lineage.isEmpty();
  }
}
