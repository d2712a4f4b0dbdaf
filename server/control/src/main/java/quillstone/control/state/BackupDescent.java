package quillstone.control.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.LineageIdentity;
import quillstone.model.wire.Added;

/**
 * What a backup, its list and the operator say of the lineage that it comes from.
 *
 * @param collection the name that its index had, which only ever raises a doubt
 * @param copyOf the operator's word that it has the documents of this present or deleted index, or
 *     empty
 * @param separate the operator's word that it is to join no index of this cluster
 * @param standing null if the backup does not name its index
 * @param alsoCopyOf the same word as {@code copyOf}, on further indices
 */
public record BackupDescent(
    LineageIdentity identity,
    String collection,
    String copyOf,
    boolean separate,
    @Added(1) @Nullable BackupStanding standing,
    @Added(2) List<String> alsoCopyOf) {
  public BackupDescent(
      LineageIdentity identity, String collection, String copyOf, boolean separate) {
    this(identity, collection, copyOf, separate, null, List.of());
  }

  public BackupDescent(
      LineageIdentity identity,
      String collection,
      List<String> copied,
      boolean separate,
      @Nullable BackupStanding standing) {
    this(
        identity,
        collection,
        copied.isEmpty() ? "" : copied.getFirst(),
        separate,
        standing,
        copied.stream().skip(1).toList());
  }

  /** Every name that the operator has vouched for. */
  public List<String> copied() {
    return Stream.concat(Stream.of(copyOf), alsoCopyOf.stream())
        .filter(name -> !name.isEmpty())
        .toList();
  }
}
