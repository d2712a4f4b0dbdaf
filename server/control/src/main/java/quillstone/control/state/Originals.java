package quillstone.control.state;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import quillstone.model.schema.BackupStanding;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CopyRecord;

/** Which families a restore links, as a reindex links the members of one. */
record Originals(String cluster, CollectionCatalog catalog, CopyRecord copies) {
  private record Index(String cluster, int id) {}

  /** Whether either's family was restored from the other's, or both from one index. */
  boolean areShared(int one, int other) {
    return !catalog.standings().isEmpty() && !Collections.disjoint(of(one), of(other));
  }

  /** A family counts as the member whose id it has. */
  private Set<Index> of(int id) {
    var indices = new HashSet<Index>();
    indices.add(familyOf(id));
    catalog
        .standings()
        .forEach(
            (restored, backup) -> {
              if (copies.areKin(restored, id)) {
                indices.add(originalOf(backup));
              }
            });
    return indices;
  }

  private Index originalOf(BackupStanding backup) {
    return backup.cluster().equals(cluster)
        ? familyOf(backup.index())
        : new Index(backup.cluster(), backup.index());
  }

  private Index familyOf(int id) {
    return new Index(cluster, copies.relative(id).family());
  }
}
