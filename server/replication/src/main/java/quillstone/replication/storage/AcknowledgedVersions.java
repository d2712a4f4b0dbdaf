package quillstone.replication.storage;

import java.util.Arrays;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Version;

/**
 * The latest versions that coordinators have acknowledged to clients. Each is settled and decided,
 * which {@link DecidedVersions} learns only seconds later, and not at all while a peer is away.
 *
 * <p>That is a fact about the shard and not about this copy, and only an override or an accepted
 * loss can undo it. Each of those begins an epoch, which is part of the fingerprint. So a notice
 * may come late, twice or never.
 */
public final class AcknowledgedVersions {
  /** Each bucket keeps its latest so many, so hardly any is lost before a quarter are in use. */
  private static final int BUCKET_SLOTS = 16;

  private final long[] fingerprints;

  public AcknowledgedVersions(int slots) {
    fingerprints = new long[Math.ceilDiv(slots, BUCKET_SLOTS) * BUCKET_SLOTS];
  }

  /** Not for a restored version, whose stamp may have no random part. */
  public static long fingerprintOf(Key key, Version version, long groupEpoch) {
    long[] parts = {
      groupEpoch,
      key.shard(),
      key.id().hashCode(),
      version.takenDown() ? 1 : 0,
      version.epoch(),
      version.external(),
      version.stamp().view(),
      version.stamp().clock(),
      version.stamp().unique(),
      version.writeId()
    };
    long hash = 1;
    for (long part : parts) {
      hash = (hash ^ part) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    return hash;
  }

  public void add(long fingerprint) {
    int bucket = bucketOf(fingerprint);
    System.arraycopy(fingerprints, bucket, fingerprints, bucket + 1, BUCKET_SLOTS - 1);
    fingerprints[bucket] = fingerprint;
  }

  public boolean has(Head head, long groupEpoch) {
    if (head.version().equals(Version.NONE)) {
      return false;
    }
    long wanted = fingerprintOf(head.key(), head.version(), groupEpoch);
    int bucket = bucketOf(wanted);
    return Arrays.stream(fingerprints, bucket, bucket + BUCKET_SLOTS).anyMatch(f -> f == wanted);
  }

  private int bucketOf(long fingerprint) {
    return Math.floorMod(fingerprint, fingerprints.length / BUCKET_SLOTS) * BUCKET_SLOTS;
  }
}
