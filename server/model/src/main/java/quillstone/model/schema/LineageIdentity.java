package quillstone.model.schema;

import static java.util.stream.Collectors.toSet;

import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quillstone.model.wire.Added;

/**
 * Tells a lineage from every other, in any cluster and under any name. Two that share an exact mark
 * hold the same documents. See journal/lineage-identity.md.
 *
 * <ul>
 *   <li>{@code CLUSTER.INDEX} is an index that has been a member.
 *   <li>{@code backup.FINGERPRINT} is a backup that has filled one, where nothing better is known.
 *   <li>{@code unknown.CLUSTER} is a cluster's first index, if that may date from the first
 *       release, whose backups name no cluster.
 *   <li>{@code CLUSTER} or {@code unknown} alone is <em>vague</em>: an earlier release restored
 *       some index of that cluster, and did not record which.
 * </ul>
 *
 * @param marks the oldest first
 * @param lacking those of them that a restore has brought, which has not written their takedowns
 */
public record LineageIdentity(List<String> marks, @Added(1) List<String> lacking) {
  /** Stands for the cluster of a backup that names none. */
  public static final String UNKNOWN_CLUSTER = "unknown";

  /** Some 26 KB. Past it, the oldest half stays, which all later backups share, and the newest. */
  public static final int MAX_MARKS = 1000;

  private static final Pattern MARK = Pattern.compile("[0-9a-z]{1,16}(\\.[0-9a-f-]{1,36})?");
  private static final String BACKUP = "backup";

  public static final LineageIdentity NONE = new LineageIdentity(List.of());

  public LineageIdentity {
    if (marks.size() > MAX_MARKS || !marks.stream().allMatch(MARK.asMatchPredicate())) {
      throw new IllegalArgumentException("[lineage] is not what a cluster gives as its own");
    }
  }

  public LineageIdentity(List<String> marks) {
    this(marks, List.of());
  }

  public static LineageIdentity ofIndex(String cluster, int index) {
    return new LineageIdentity(List.of(cluster + "." + HexFormat.of().toHexDigits(index)));
  }

  public static LineageIdentity ofBackup(String fingerprint) {
    String mark = BACKUP + "." + fingerprint;
    // A program that restores over HTTP may call its backup anything.
    return MARK.matcher(mark).matches() ? new LineageIdentity(List.of(mark)) : NONE;
  }

  public static LineageIdentity ofOldFirstIndex(String cluster) {
    return new LineageIdentity(List.of(UNKNOWN_CLUSTER + "." + cluster));
  }

  public static LineageIdentity ofSomeIndexOf(List<String> clusters) {
    return new LineageIdentity(
        clusters.stream()
            .filter(MARK.asMatchPredicate().and(mark -> !isExact(mark)))
            .limit(MAX_MARKS)
            .toList());
  }

  public boolean isEmpty() {
    return marks.isEmpty();
  }

  /** That of the two when joined. An exact mark takes the place of its cluster's vague one. */
  public LineageIdentity plus(LineageIdentity other) {
    List<String> both = Stream.concat(marks.stream(), other.marks.stream()).distinct().toList();
    Set<String> settled = exactClusters(both);
    List<String> all = both.stream().filter(mark -> !settled.contains(mark)).toList();
    List<String> kept =
        all.size() <= MAX_MARKS
            ? all
            : Stream.concat(
                    all.stream().limit(MAX_MARKS / 2),
                    all.stream().skip(all.size() - MAX_MARKS / 2))
                .toList();
    if (lacking.isEmpty() && other.lacking.isEmpty()) {
      return new LineageIdentity(kept);
    }
    var covered = new HashSet<>(covered().marks);
    covered.addAll(other.covered().marks);
    return new LineageIdentity(
        kept, kept.stream().filter(mark -> !covered.contains(mark)).toList());
  }

  /** Those whose takedowns the lineage has. No backup, list or standby may name any other. */
  public LineageIdentity covered() {
    return without(lacking);
  }

  /** The same marks, for a lineage that has yet to get their takedowns. */
  public LineageIdentity asLacking() {
    return new LineageIdentity(marks, marks);
  }

  public LineageIdentity without(Collection<String> unwanted) {
    Predicate<String> wanted = Predicate.not(Set.copyOf(unwanted)::contains);
    return new LineageIdentity(
        marks.stream().filter(wanted).toList(), lacking.stream().filter(wanted).toList());
  }

  /** The marks that both have. */
  public LineageIdentity sharedWith(LineageIdentity other) {
    return without(without(other.marks).marks);
  }

  /** Those by which it is known to hold the same documents as another. */
  public List<String> exactMarks() {
    return marks.stream().filter(LineageIdentity::isExact).toList();
  }

  /** Whether the two are known to hold the same documents. */
  public boolean overlaps(LineageIdentity other) {
    var others = new HashSet<>(other.marks);
    return marks.stream().anyMatch(mark -> isExact(mark) && others.contains(mark));
  }

  /** Whether a vague mark of this one may stand for an index that the other names. */
  public boolean mayDescendFrom(LineageIdentity other) {
    return marks.stream().anyMatch(exactClusters(other.marks)::contains);
  }

  /** Whether both have the same vague mark. */
  public boolean mayShareSourceWith(LineageIdentity other) {
    return marks.stream().anyMatch(mark -> !isExact(mark) && other.marks.contains(mark));
  }

  /** Whether it has any mark of the cluster. */
  public boolean hasBeenIn(String cluster) {
    return marks.contains(cluster) || exactClusters(marks).contains(cluster);
  }

  /** False for that of a backup of the first release. */
  public boolean namesAnIndex() {
    return !List.of(BACKUP, UNKNOWN_CLUSTER).containsAll(exactClusters(marks));
  }

  private static boolean isExact(String mark) {
    return mark.contains(".");
  }

  private static Set<String> exactClusters(List<String> marks) {
    return marks.stream()
        .filter(LineageIdentity::isExact)
        .map(mark -> mark.substring(0, mark.indexOf('.')))
        .collect(toSet());
  }
}
