package quillstone.model.schema;

import java.util.List;

/**
 * A member of a lineage that is in another cluster, and has only its takedowns. See
 * journal/standby.md.
 *
 * <p>Invariant: it has every takedown whose receipt says erased in a member that is not uncopied.
 * So a sweep of the open ones finds all that it lacks.
 *
 * @param required whether a takedown is acknowledged only once the standby has it
 * @param view that in which the operator last set it, which no other standby has
 * @param uncopied the ids of the members whose earlier takedowns a settlement has yet to give it
 */
public record Standby(
    String name, int lineage, Link link, boolean required, long view, List<Integer> uncopied) {
  /**
   * The way to the other cluster's index.
   *
   * @param certificate the authority to trust, as PEM, or empty for the JDK's own
   * @param key an API key of that cluster, or empty
   */
  public record Link(
      List<String> urls,
      String certificate,
      String key,
      String cluster,
      String index,
      String indexUuid) {
    /** Tells its index from any other. */
    public String id() {
      return cluster + "/" + indexUuid;
    }

    public int chars() {
      return String.join("", urls).length() + certificate.length() + key.length();
    }

    /** Leaves out the key. */
    @Override
    public String toString() {
      return index + " at " + urls;
    }
  }

  public Standby in(int otherLineage, List<Integer> nowUncopied) {
    return new Standby(name, otherLineage, link, required, view, nowUncopied);
  }
}
