package quillstone.records.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.apache.lucene.util.StringHelper;
import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.model.wire.Codec;

/**
 * Versions whose bodies a reader has already, each as a fingerprint of eight bytes. No stamp could
 * stand for them, since a write with an earlier one may land later.
 */
public record KnownVersions(byte[] fingerprints) {
  public static final KnownVersions NONE = new KnownVersions(new byte[0]);

  /** A page has at most so many ids, so no more are of use. */
  public static final int MAX_COUNT = 1024;

  private static final Codec<Version> VERSION = Codec.of(Version.class);

  public static KnownVersions of(long[] fingerprints) {
    var bytes = ByteBuffer.allocate(fingerprints.length * Long.BYTES);
    bytes.asLongBuffer().put(fingerprints);
    return new KnownVersions(bytes.array());
  }

  /** Backups store these. If it changes, each next incremental backup copies everything. */
  public static long fingerprintOf(Head head) {
    byte[] version = VERSION.encode(head.version());
    byte[] id = head.key().id().getBytes(UTF_8);
    byte[] both = ByteBuffer.allocate(version.length + id.length).put(version).put(id).array();
    return StringHelper.murmurhash3_x64_128(both, 0, both.length, 0)[0];
  }

  public Predicate<Head> asTest() {
    long[] sorted = new long[fingerprints.length / Long.BYTES];
    ByteBuffer.wrap(fingerprints).asLongBuffer().get(sorted);
    Arrays.sort(sorted);
    return head -> sorted.length > 0 && Arrays.binarySearch(sorted, fingerprintOf(head)) >= 0;
  }
}
