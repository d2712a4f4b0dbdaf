package quillstone.replication.storage;

import quillstone.model.document.Version;

/** What puts one version of an id above another whatever their stamps, and so whenever it began. */
record Rank(long epoch, long external) {
  static final Rank LEAST = new Rank(0, 0);

  static Rank of(Version version) {
    return new Rank(version.epoch(), version.external());
  }

  /** That of a write which takes on what the version that it read has more of. */
  Rank after(Version read) {
    return new Rank(Math.max(epoch, read.epoch()), Math.max(external, read.external()));
  }

  boolean isAbove(Rank other) {
    return epoch != other.epoch ? epoch > other.epoch : external > other.external;
  }

  /** The same for a write that may yet take on an epoch or a number at another replica. */
  boolean mayComeAbove(Rank other) {
    return epoch > other.epoch || external > other.external;
  }
}
