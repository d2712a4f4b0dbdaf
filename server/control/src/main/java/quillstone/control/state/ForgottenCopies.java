package quillstone.control.state;

import quillstone.model.cluster.FeatureVersion;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CopyRecord;

/**
 * Entries that an accepted loss gave up may have recorded a reindex between any two collections. So
 * unless the data nodes have made up for them all, those are {@linkplain
 * CopyRecord#mayBeUnrecordedKin older than the record}, as after an upgrade.
 */
final class ForgottenCopies {
  private ForgottenCopies() {}

  /** The catalog once entries are lost. One that has no record yet will begin it late enough. */
  static CollectionCatalog afterLoss(Ledger ledger) {
    CollectionCatalog catalog = ledger.catalog();
    CopyRecord copies = catalog.copyRecord();
    return copies == null || ledger.featureVersion() < FeatureVersion.HOLDS
        ? catalog
        : catalog.withCopies(copies.recordedFrom(catalog.nextShard()));
  }

  /** Whether a loss that had to replay without this rule can be made up for now. */
  static boolean isDue(Ledger before, Ledger after) {
    return after.groups().followAcceptedLoss()
        && before.featureVersion() < FeatureVersion.HOLDS
        && after.featureVersion() >= FeatureVersion.HOLDS;
  }
}
