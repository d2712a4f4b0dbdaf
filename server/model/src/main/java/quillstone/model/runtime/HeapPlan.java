package quillstone.model.runtime;

import java.util.Arrays;
import java.util.Set;
import java.util.function.Predicate;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.HeapShare.Kind;

/**
 * Divides a heap among the {@link HeapShare}s of a node's roles, and leaves the rest as the
 * reserve. The reserve holds the largest single piece of work even while every own part is full.
 * Where the listed parts would leave too little for that, the caches give way.
 */
public final class HeapPlan {
  /** It is for what is always there, and for new objects. */
  private static final int UNPLANNED_PART = 16;

  /** No document is heavier, however large the heap. */
  private static final long HEAVIEST_PUT_BYTES = 512 << 20;

  private final long heapBytes;
  private final Set<Role> roles;
  private final double cacheScale;

  public HeapPlan(long heapBytes, Set<Role> roles) {
    this.heapBytes = heapBytes;
    this.roles = Set.copyOf(roles);
    long forCaches = plannedBytes() - listedOwn(kind -> kind != Kind.CACHE) - leastReserveBytes();
    cacheScale = Math.min(1, (double) forCaches / Math.max(1, listedOwn(Kind.CACHE::equals)));
  }

  public long heapBytes() {
    return heapBytes;
  }

  HeapPlan resized(long otherBytes) {
    return otherBytes == heapBytes ? this : new HeapPlan(otherBytes, roles);
  }

  public long mostOf(HeapShare share) {
    return scaled(share, share.listedMost(heapBytes));
  }

  /** For all of the node's roles together. */
  public long ownOf(HeapShare share) {
    return share.countAmong(roles) * scaled(share, share.listedOwn(heapBytes));
  }

  public boolean mayBorrow(HeapShare share) {
    return share.countAmong(roles) > 0 && share.listedOwn(heapBytes) < share.listedMost(heapBytes);
  }

  /** What is left to borrow while the mappings and the segments are at their limits. */
  public long reserveBytes() {
    return plannedBytes() - Arrays.stream(HeapShare.values()).mapToLong(this::ownOf).sum();
  }

  /** The most that one document takes from its analysis to its flush. */
  public long heaviestPutBytes() {
    return Math.min(HEAVIEST_PUT_BYTES, HeapShare.HEAVY_PUT.listedMost(heapBytes));
  }

  private long plannedBytes() {
    return heapBytes - heapBytes / UNPLANNED_PART;
  }

  /** A heavy put's figure includes its write buffer. */
  private long leastReserveBytes() {
    return Math.max(
        heaviestPutBytes() - HeapShare.WRITE_BUFFERS.listedOwn(heapBytes),
        HeapShare.TREES.listedMost(heapBytes));
  }

  private long listedOwn(Predicate<Kind> wanted) {
    return Arrays.stream(HeapShare.values())
        .filter(share -> wanted.test(share.kind))
        .mapToLong(share -> share.countAmong(roles) * share.listedOwn(heapBytes))
        .sum();
  }

  private long scaled(HeapShare share, long listedBytes) {
    return share.kind == Kind.CACHE ? (long) (listedBytes * cacheScale) : listedBytes;
  }
}
