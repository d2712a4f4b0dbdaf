package quillstone.model.schema;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.wire.Added;

/**
 * A member of a lineage that is in another cluster, and has only its takedowns. See
 * journal/standby.md.
 *
 * <p>Invariant: it has every takedown whose receipt says erased in a member that is not uncopied.
 * So a sweep of the open ones finds all that it lacks.
 *
 * @param required whether a takedown is acknowledged only once the standby has it
 * @param view that in which the operator last set it, which no other standby has
 * @param uncopied the ids of the members, which may have gone since, whose earlier takedowns it has
 *     yet to be given
 * @param joined for those of them that a join has brought, the view of that join
 * @param folders null in one of release 0.6, until a controller has said where its data folder is
 * @param outrun whether another cluster with this one's identity has used it
 */
public record Standby(
    String name,
    int lineage,
    Link link,
    boolean required,
    long view,
    List<Integer> uncopied,
    @Added(1) Map<Integer, Long> joined,
    @Added(2) @Nullable ControllerFolders folders,
    @Added(3) boolean outrun) {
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
    private static final int MAX_NAME_IN_INDEX = 200;

    /** The name of a new index at the second site, for a standby that is added under this name. */
    public static String indexFor(String collection, int serial) {
      return stemOf(collection) + HexFormat.of().toHexDigits(serial);
    }

    private static String stemOf(String collection) {
      int kept = Math.min(collection.length(), MAX_NAME_IN_INDEX);
      return "standby-" + collection.substring(0, kept) + "-";
    }

    /** Whether {@link #indexFor} has named its index after this name. */
    public boolean wasAddedUnder(String collection) {
      return index.matches(Pattern.quote(stemOf(collection)) + "\\p{XDigit}{8}");
    }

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

  /** The same in another lineage, which has these further members. */
  public Standby in(int otherLineage, List<Integer> strangers, Map<Integer, Long> views) {
    var all = new TreeMap<>(joined);
    all.putAll(views);
    return new Standby(
        name,
        otherLineage,
        link,
        required,
        view,
        Stream.concat(uncopied.stream(), strangers.stream()).toList(),
        Collections.unmodifiableMap(all),
        folders,
        outrun);
  }

  /** The same once it has the takedowns of these members. */
  public Standby supplied(List<Integer> members) {
    var rest = new TreeMap<>(joined);
    members.forEach(rest::remove);
    return new Standby(
        name,
        lineage,
        link,
        required,
        view,
        uncopied.stream().filter(id -> !members.contains(id)).toList(),
        Collections.unmodifiableMap(rest),
        folders,
        outrun);
  }

  public Standby with(ControllerFolders latest) {
    return new Standby(name, lineage, link, required, view, uncopied, joined, latest, outrun);
  }

  public Standby asOutrun() {
    return new Standby(name, lineage, link, required, view, uncopied, joined, folders, true);
  }

  public ControllerFolders knownFolders() {
    return folders == null ? ControllerFolders.INHERITED : folders;
  }

  /** Whether this cluster may be a copy of the one whose standby it is, and must not call it. */
  public boolean isSuspended() {
    return outrun || !knownFolders().moved().isEmpty();
  }
}
