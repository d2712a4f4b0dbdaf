package quillstone.testkit.world;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file's bytes, and how many of them would survive a loss of power. */
final class SimFile {
  private static final int NEVER_SYNCED = -1;

  private byte[] bytes = new byte[0];
  private int length;
  private int synced = NEVER_SYNCED;

  int length() {
    return length;
  }

  void append(byte[] more, int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * bytes.length));
    }
    System.arraycopy(more, 0, bytes, length, count);
    length += count;
  }

  byte[] read(long offset, int count) {
    return Arrays.copyOfRange(
        bytes, (int) Math.min(offset, length), (int) Math.min(offset + count, length));
  }

  void sync() {
    synced = length;
  }

  void truncate(long newLength) {
    length = (int) Math.min(length, newLength);
    sync();
  }

  void flipBit(long bit) {
    bytes[(int) (bit / Byte.SIZE)] ^= (byte) (1 << (bit % Byte.SIZE));
  }

  /** Keeps some prefix of the unsynced bytes, and most often none or all. */
  void dropUnsynced(RandomGenerator random) {
    int safe = Math.max(0, synced);
    length =
        switch (random.nextInt(4)) {
          case 0, 1 -> safe;
          case 2 -> random.nextInt(safe, length + 1);
          default -> length;
        };
  }

  /** Returns whether the file still exists. */
  boolean survivesPowerLoss(RandomGenerator random) {
    boolean exists = synced != NEVER_SYNCED || random.nextBoolean();
    dropUnsynced(random);
    int safe = Math.max(0, synced);
    if (length > safe && random.nextBoolean()) {
      // The length reached the disk, and not all the blocks.
      int from = random.nextBoolean() ? safe : random.nextInt(safe, length);
      Arrays.fill(bytes, from, random.nextInt(from, length) + 1, (byte) 0);
    }
    sync();
    return exists;
  }

  SimFile copy() {
    var copy = new SimFile();
    copy.append(bytes, length);
    copy.synced = synced;
    return copy;
  }
}
