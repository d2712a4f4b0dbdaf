package quillstone.index.io;

import static quillstone.index.io.BlockTable.HUGE_PAGE_BLOCKS;
import static quillstone.index.io.BlockTable.bytesOf;
import static quillstone.index.io.BlockTable.mask;
import static quillstone.index.io.Section.BLOCK_BYTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.index.io.ByteSource.Route;

/**
 * Fills a {@link BlockTable} from a {@link SectionFile}. A read holds no lock, so two threads that
 * miss one block both read it, and neither can hold up the other. Thread-safe.
 */
final class OwnedBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedBlocks.class);

  /** A long reader mostly goes from front to back. */
  private static final int READ_AHEAD_BLOCKS = 8;

  /** A new section of up to this part of the budget is read whole, even if others must yield. */
  private static final int SMALL_PART = 32;

  final SectionFile file;
  final BlockTable table;
  final BlockPopularity popularity;
  final BlockPool pool;

  private final int blocks;

  /** The first of the blocks that are worth reading before they are asked for. */
  private volatile int wantedFrom;

  private volatile boolean retired;
  private volatile boolean preloaded;

  OwnedBlocks(SectionFile file, BlockPool pool, Arena arena) {
    this.file = file;
    this.pool = pool;

    blocks = file.blockCount();
    wantedFrom = blocks;
    table = new BlockTable(blocks, pool, arena);
    popularity = new BlockPopularity(table, blocks);
  }

  int words() {
    return table.words();
  }

  /** Makes a range of blocks ready. */
  void use(int from, int to, boolean pin) {
    for (int each = from / Long.SIZE; each * Long.SIZE < to; each++) {
      int word = each;
      long wanted = mask(word, from, to);
      for (long absent = claim(word, wanted, pin); absent != 0; ) {
        if (pin) {
          var _ = pool.awaitRoom();
        } else {
          pool.admitMisses(1);
        }
        absent &= ~readRun(word, absent, pool.route(), () -> claim(word, wanted, pin));
      }
    }
  }

  /** Sets a holder's bits for some blocks of a word. */
  void hold(int word, long wanted, long[] held) {
    for (long absent = table.hold(word, wanted, held); absent != 0; ) {
      var _ = pool.awaitRoom();
      long ahead =
          lowestBits(absent, READ_AHEAD_BLOCKS) & mask(word, 0, blocks) & ~table.present(word);
      absent &= ~readRun(word, absent | ahead, pool.route(), () -> table.hold(word, wanted, held));
    }
  }

  /** A read that makes a range of blocks ready. */
  ByteSource.Read toRead(int from, int to) {
    return file.toRead(
        from,
        to,
        bytes -> {
          for (int each = from / Long.SIZE; each * Long.SIZE < to; each++) {
            int word = each;
            int first = Math.max(from, word * Long.SIZE);
            int end = Math.min(to, (word + 1) * Long.SIZE);
            table.install(
                first,
                bytes.asSlice(file.bytesOf(from, first), file.bytesOf(first, end)),
                () -> claim(word, mask(word, from, to), /* pin= */ false));
          }
        });
  }

  /** Wants the blocks from this one on in memory, and takes their room if there is any. */
  void want(int from) {
    wantedFrom = from;
    if (fits()) {
      table.reserve(from, blocks);
    }
  }

  /**
   * Like {@link #preload}, for a file that was just written, and is still in the system's cache.
   */
  void preloadNew() {
    boolean small = lackingBytes() <= pool.budgetBytes() / SMALL_PART;
    if (small) {
      popularity.presume(wantedFrom);
    }
    preload(small);
  }

  /** Reads the wanted blocks, as far as there is room. */
  void preload() {
    preload(false);
  }

  /** What the wanted blocks need beyond the room that they have. */
  long lackingBytes() {
    return sum(word -> mask(word, wantedFrom, blocks) & ~table.charged(word));
  }

  /** The room that it has taken, and not filled yet. */
  long reservedBytes() {
    return preloaded ? 0 : sum(word -> table.charged(word) & ~table.present(word));
  }

  long pinnedBytes() {
    return sum(table::pinned);
  }

  long evictableBytes() {
    return sum(word -> table.charged(word) & ~table.pinned(word));
  }

  boolean fits() {
    return pool.hasRoomFor(lackingBytes());
  }

  boolean lacksBlocks() {
    return table.presentCount() < blocks - wantedFrom;
  }

  boolean isCrowdedOut() {
    return lackingBytes() > (long) (blocks - wantedFrom) * BLOCK_BYTES / 10;
  }

  void retire() {
    retired = true;
    wantedFrom = blocks;
    pool.noteChange();
  }

  boolean isRetired() {
    return retired;
  }

  void sweep(int word, boolean favouring, long generation, long oldestLease) {
    long candidates = favouring && !retired ? ~popularity.favoured(word) : -1;
    table.sweep(word, candidates, generation, oldestLease);
  }

  /** See {@link Section#mend}. */
  void mend(int from, int to) throws IOException {
    for (int each = from; each < to; each++) {
      int block = each;
      int bytes = file.bytesOf(block, block + 1);
      if (!table.passes(block, copy -> file.isSound(block, copy.asSlice(0, bytes)))) {
        LOG.error("A block of the index has changed in memory, so this machine's may be faulty");
        file.readBlocks(block, block + 1, Route.CACHED, sound -> table.overwrite(block, sound));
      }
    }
  }

  /** Keeps those of the wanted blocks that are present for the caller, and returns the others. */
  private long claim(int word, long wanted, boolean pin) {
    List<Lease> leases = Lease.running();
    long passing =
        pin || leases.isEmpty() || !lacksBlocks() ? 0 : wanted & ~popularity.favoured(word);
    return (passing == 0 ? 0 : table.lend(word, passing, leases))
        | (passing == wanted ? 0 : table.use(word, wanted & ~passing, pin));
  }

  private void preload(boolean evicting) {
    if (lackingBytes() > 0) {
      preloaded = false;
      want(wantedFrom);
    }
    try {
      preloaded = preloaded || readWanted(evicting);
    } catch (UncheckedIOException | CorruptSectionException _) {
      // A search or the scrubber meets it too, and reports it.
      wantedFrom = blocks;
    }
    // Blocks that were evicted for a while may all have come back through misses, in small pages.
    if (preloaded && !retired) {
      table.join();
    }
  }

  /** False if the room has run out. */
  private boolean readWanted(boolean evicting) {
    for (int word = wantedFrom / Long.SIZE; word < words(); word++) {
      int first = word * Long.SIZE;
      // A merge's result seldom fits beside its sources, and joining would copy it once more.
      if (first % HUGE_PAGE_BLOCKS == 0 && pool.hasRoomFor(Pages.HUGE_BYTES)) {
        table.reserve(Math.max(first, wantedFrom), Math.min(blocks, first + HUGE_PAGE_BLOCKS));
      }
      long absent = mask(word, wantedFrom, blocks) & ~table.present(word);
      while (absent != 0 && !table.isClosed()) {
        if (!(evicting
            ? pool.awaitRoom()
            : pool.hasRoomFor(bytesOf(absent & ~table.charged(word))))) {
          return false;
        }
        absent &= ~readRun(word, absent, Route.CACHED, () -> {});
      }
    }
    return true;
  }

  /** Reads the first of some blocks of a word with those that adjoin it, and returns which. */
  private long readRun(int word, long wanted, Route route, Runnable claim) {
    int first = word * Long.SIZE + Long.numberOfTrailingZeros(wanted);
    int count =
        Math.min(SectionFile.MAX_READ_BLOCKS, Long.numberOfTrailingZeros(~(wanted >>> first)));
    try {
      file.readBlocks(first, first + count, route, bytes -> table.install(first, bytes, claim));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pool.makeRoom();
    return mask(word, first, first + count);
  }

  /** So many bits from the lowest set one on. */
  private static long lowestBits(long bits, int count) {
    return ((1L << count) - 1) << Long.numberOfTrailingZeros(bits);
  }

  private long sum(IntToLongFunction blocksOfWord) {
    long bytes = 0;
    for (int word = 0; word < words(); word++) {
      bytes += bytesOf(blocksOfWord.applyAsLong(word));
    }
    return bytes;
  }
}
