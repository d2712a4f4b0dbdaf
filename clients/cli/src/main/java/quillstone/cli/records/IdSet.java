package quillstone.cli.records;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Some ids, as a hash table of their digests in a temporary file, of 32 bytes each. Thread-safe.
 */
final class IdSet {
  private static final int SLOT_BYTES = 2 * Long.BYTES;

  /** The high half of a digest is never 0, so that marks a free slot. Half of them stay free. */
  private final MemorySegment table;

  private IdSet(MemorySegment table) {
    this.table = table;
  }

  /** Any thread may add to it. */
  static final class Builder {
    private @Nullable FileChannel file;
    private DataOutputStream digests = new DataOutputStream(OutputStream.nullOutputStream());
    private long count;

    synchronized void add(String id) {
      try {
        if (file == null) {
          file = ScratchFolder.namelessFileIn(ScratchFolder.ofTheSystem());
          digests = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        }
        UUID digest = digestOf(id);
        digests.writeLong(digest.getMostSignificantBits());
        digests.writeLong(digest.getLeastSignificantBits());
        count++;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    synchronized IdSet build() throws IOException {
      if (file == null) {
        return new IdSet(MemorySegment.NULL);
      }
      try (FileChannel both = file) {
        // The table follows the digests. A full disk must show now, and not as a fault of memory.
        byte[] free = new byte[2 * SLOT_BYTES];
        for (long i = 0; i < count; i++) {
          digests.write(free);
        }
        digests.flush();
        long listBytes = count * SLOT_BYTES;
        var set =
            new IdSet(
                both.map(FileChannel.MapMode.READ_WRITE, listBytes, 2 * listBytes, Arena.ofAuto()));
        var in =
            new DataInputStream(new BufferedInputStream(Channels.newInputStream(both.position(0))));
        for (long i = 0; i < count; i++) {
          set.put(new UUID(in.readLong(), in.readLong()));
        }
        return set;
      }
    }
  }

  boolean has(String id) {
    return table.byteSize() > 0 && table.get(JAVA_LONG, placeOf(digestOf(id))) != 0;
  }

  private void put(UUID digest) {
    long place = placeOf(digest);
    table.set(JAVA_LONG, place, digest.getMostSignificantBits());
    table.set(JAVA_LONG, place + Long.BYTES, digest.getLeastSignificantBits());
  }

  /** Where it is, or else the free slot in which it belongs. */
  private long placeOf(UUID digest) {
    long slots = table.byteSize() / SLOT_BYTES;
    for (long slot = Math.floorMod(digest.getLeastSignificantBits(), slots);
        ;
        slot = (slot + 1) % slots) {
      long high = table.get(JAVA_LONG, slot * SLOT_BYTES);
      if (high == 0
          || (high == digest.getMostSignificantBits()
              && table.get(JAVA_LONG, slot * SLOT_BYTES + Long.BYTES)
                  == digest.getLeastSignificantBits())) {
        return slot * SLOT_BYTES;
      }
    }
  }

  private static UUID digestOf(String id) {
    return UUID.nameUUIDFromBytes(id.getBytes(UTF_8));
  }
}
