package quillstone.store.disk;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.io.Section;
import quillstone.index.io.SectionOutput;

/**
 * What the short sources of one segment have in common, so that each can be compressed alone and
 * yet well. Thread-safe, and it holds native memory until it is closed.
 *
 * <p>Invariant: a dictionary holds scraps of documents. So it is made only of those that its own
 * segment keeps, and is copied only to one that keeps all of its {@link DictionarySample}, or
 * erased text would outlive its erasure.
 */
public final class SourceDictionary implements AutoCloseable {
  /** Four times as much would save 3% of the sources' disk, and miss the cache more often. */
  public static final int BYTES = 16 << 10;

  /** Level 3 would save 6 to 9%, and take a third longer in every large merge. */
  private static final int LEVEL = 1;

  /**
   * Where Zstandard keeps a dictionary's number, which no frame here names. It gives none that is
   * negative, so those stand for the bounds of samples.
   */
  private static final int NUMBER_OFFSET = 4;

  private static final PerThread<ZstdDecompressCtx> UNPACKER =
      new PerThread<>(ZstdDecompressCtx::new);

  /** Compresses with a dictionary, for one thread. A row has the lengths, so a frame has none. */
  static final class Packer implements AutoCloseable {
    private final @Nullable ZstdDictCompress dictionary;
    private final ZstdCompressCtx context =
        new ZstdCompressCtx().setMagicless(true).setContentSize(false).setDictID(false);

    Packer(byte[] bytes) {
      dictionary = bytes.length == 0 ? null : new ZstdDictCompress(bytes, LEVEL);
      if (dictionary != null) {
        context.setLevel(LEVEL).loadDict(dictionary);
      }
    }

    /** Null if there is no dictionary. */
    byte @Nullable [] pack(byte[] source) {
      return dictionary == null ? null : context.compress(source);
    }

    @Override
    public void close() {
      context.close();
      if (dictionary != null) {
        dictionary.close();
      }
    }
  }

  private final byte[] bytes;

  /** Made at the first use, since a file that fails to open is not closed. */
  private volatile @Nullable ZstdDictDecompress digested;

  public SourceDictionary(byte[] bytes) {
    this.bytes = bytes;
  }

  /** The bytes of a dictionary for sources like these. None if zstd finds them too few. */
  public static byte[] train(List<byte[]> sample) {
    int sampleBytes = sample.stream().mapToInt(source -> source.length).sum();
    var trainer = new ZstdDictTrainer(sampleBytes, BYTES, LEVEL);
    sample.forEach(trainer::addSample);
    try {
      return trainer.trainSamples();
    } catch (ZstdException _) {
      return new byte[0];
    }
  }

  /** Writes into a new dictionary what it was made of. */
  static byte[] labelled(byte[] dictionary, DictionarySample sample) {
    if (dictionary.length > 0) {
      BitUtil.VH_LE_INT.set(dictionary, NUMBER_OFFSET, ~sample.bound());
    }
    return dictionary;
  }

  /** Null if it is empty, or of a release that did not say. */
  @Nullable DictionarySample sample() {
    int number = bytes.length == 0 ? 0 : (int) BitUtil.VH_LE_INT.get(bytes, NUMBER_OFFSET);
    return number < 0 ? new DictionarySample(~number) : null;
  }

  /** The caller must not change them. */
  byte[] bytes() {
    return bytes;
  }

  /**
   * Begins a section with a second copy. The first is in the directory, and every short source
   * would be lost with it. Only a salvage reads this one.
   */
  static void writeSpare(byte[] dictionary, SectionOutput out) throws IOException {
    if (dictionary.length > 0) {
      out.writeInt(dictionary.length);
      CheckedBytes.write(out, dictionary, dictionary.length, 0);
    }
  }

  /** Empty if the section has none that is sound, as one of f9b1651 never has. */
  static byte[] readSpare(Section section) {
    try {
      byte[] head = section.file().readUnverified(0, Integer.BYTES);
      int length = Objects.checkIndex((int) BitUtil.VH_LE_INT.get(head, 0), BYTES + 1);
      return CheckedBytes.readFromFile(section, Integer.BYTES, length, 0);
    } catch (IndexOutOfBoundsException
        | CorruptSectionException
        | IOException
        | UncheckedIOException _) {
      return new byte[0];
    }
  }

  /** Whether it is needed, and the section has no sound second copy of it. */
  boolean lacksSpareIn(Section section) {
    return bytes.length > 0 && readSpare(section).length == 0;
  }

  byte[] unpack(byte[] packed, int length) {
    if (bytes.length == 0) {
      throw new CorruptSectionException("the dictionary of a source is lost");
    }
    ZstdDictDecompress known = digested;
    ZstdDecompressCtx context = UNPACKER.get();
    try {
      context.setMagicless(true).loadDict(known == null ? digest() : known);
      return context.decompress(packed, length);
    } finally {
      // A dictionary cannot be closed while a context has it.
      context.reset();
    }
  }

  private synchronized ZstdDictDecompress digest() {
    ZstdDictDecompress known = digested;
    if (known == null) {
      known = new ZstdDictDecompress(bytes);
      digested = known;
    }
    return known;
  }

  @Override
  public void close() {
    ZstdDictDecompress known = digested;
    if (known != null) {
      known.close();
    }
  }
}
