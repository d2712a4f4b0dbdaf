package quillstone.security;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.StoredFormat;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * The fingerprints of the keys that a node knows to be revoked, and the file that keeps them. The
 * set only grows, so two nodes' sets merge in any order. Owned by the loop. Any thread may call
 * {@link #contains}.
 */
final class RevokedKeys {
  private record Stored(List<Long> fingerprints) {}

  private static final Logger LOG = LoggerFactory.getLogger(RevokedKeys.class);
  private static final String NAME = "revoked-keys";
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("the file of revoked keys", 1, Codec.of(Stored.class));

  private final Loop loop;
  private final Disk disk;
  private final Set<Long> fingerprints = ConcurrentHashMap.newKeySet();
  private long digest;
  private int storedCount;

  /** Nothing is written before the file has been read, or while a write is under way. */
  private boolean diskBusy = true;

  RevokedKeys(Loop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
  }

  /** Other nodes have the same set, so a file that cannot be read is done without. */
  void load(Runnable then) {
    loop.when(
        disk.list(),
        files ->
            files.stream()
                .filter(file -> file.name().equals(NAME))
                .findFirst()
                .ifPresentOrElse(
                    file -> read(Math.toIntExact(file.bytes()), then), () -> loaded(then)),
        failure -> doWithout(failure, then));
  }

  boolean contains(long fingerprint) {
    return fingerprints.contains(fingerprint);
  }

  /** Fingerprints are random, so their sum tells two sets apart. */
  long digest() {
    return digest;
  }

  List<Long> all() {
    return fingerprints.stream().sorted().toList();
  }

  /** Gives whether any was new. */
  boolean addAll(Collection<Long> revoked) {
    int before = fingerprints.size();
    for (long fingerprint : revoked) {
      digest += fingerprints.add(fingerprint) ? fingerprint : 0;
    }
    store();
    return fingerprints.size() > before;
  }

  private void read(int length, Runnable then) {
    loop.when(
        disk.read(NAME, 0, length),
        bytes -> {
          try {
            List<Long> stored = FORMAT.decode(bytes).fingerprints();
            storedCount = stored.size();
            var _ = addAll(stored);
          } catch (MalformedException damage) {
            doWithout(damage, then);
            return;
          }
          loaded(then);
        },
        failure -> doWithout(failure, then));
  }

  private void doWithout(Throwable failure, Runnable then) {
    LOG.warn("Learning the revoked keys afresh: {}", failure.toString());
    loaded(then);
  }

  private void loaded(Runnable then) {
    diskIsFree();
    then.run();
  }

  private void diskIsFree() {
    diskBusy = false;
    store();
  }

  private void store() {
    if (diskBusy || storedCount == fingerprints.size()) {
      return;
    }
    diskBusy = true;
    List<Long> all = all();
    loop.when(
        disk.replace(NAME, FORMAT.encode(new Stored(all))),
        _ -> {
          storedCount = all.size();
          diskIsFree();
        },
        failure -> {
          LOG.warn("Cannot write the file of revoked keys: {}", failure.toString());
          loop.schedule(RETRY_NANOS, this::diskIsFree);
        });
  }
}
