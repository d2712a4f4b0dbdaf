package quillstone.cli.text;

import static org.apache.commons.compress.compressors.CompressorStreamFactory.BZIP2;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.GZIP;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.ZSTANDARD;

import com.github.luben.zstd.ZstdInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.ArchiveException;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** Opens a file that a user names, which may be compressed. */
public final class InputFile {
  private static final Set<String> READ = Set.of(GZIP, BZIP2, ZSTANDARD);

  /** A tar file is known by its first block. */
  private static final int HEAD_BYTES = 512;

  private static final int MAX_WINDOW_LOG = 31;

  private InputFile() {}

  /** The name {@code -} stands for standard input. */
  public static BufferedInputStream open(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    var in =
        new BufferedInputStream(isStandardInput(file) ? System.in : Files.newInputStream(file));
    try {
      String packing = packingOf(file, in);
      if (packing != null && READ.contains(packing)) {
        in = unpackChecked(file, packing, in);
        packing = packingOf(file, in);
      }
      if (packing != null) {
        throw new IOException(
            "%s is a compressed file or an archive (%s): unpack it first. Only one layer of gzip, bzip2 or zstd is read"
                .formatted(file, packing));
      }
      return in;
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  /**
   * A checksum follows the text that it covers, so all of it is unpacked once before any is used.
   */
  private static BufferedInputStream unpackChecked(Path file, String packing, InputStream in)
      throws IOException {
    boolean rereadable = !isStandardInput(file) && Files.isRegularFile(file);
    FileChannel packed =
        rereadable
            ? FileChannel.open(file)
            : FileChannel.open(
                Files.createTempFile("quillstone-input", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    try (in) {
      if (!rereadable) {
        in.transferTo(Channels.newOutputStream(packed));
      }
      requireSound(file, packing, CloseShieldInputStream.wrap(fromStart(packed)));
      return new BufferedInputStream(unpack(packing, fromStart(packed)));
    } catch (IOException e) {
      packed.close();
      throw e;
    }
  }

  private static void requireSound(Path file, String packing, InputStream packed)
      throws IOException {
    try (InputStream text = unpack(packing, packed)) {
      text.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw unreadable("the damage in " + file + ", so nothing in it was used", e);
    }
  }

  /** The JDK's own reader takes anything unreadable after a member for the end of the input. */
  private static InputStream unpack(String packing, InputStream packed) throws IOException {
    if (packing.equals(ZSTANDARD)) {
      // Large dumps are packed with --long=31. The window is off the heap, and fills with the text.
      return new ZstdInputStream(packed).setLongMax(MAX_WINDOW_LOG);
    }
    return new CompressorStreamFactory(/* decompressUntilEOF= */ true)
        .createCompressorInputStream(packing, packed);
  }

  private static InputStream fromStart(FileChannel file) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(file.position(0)));
  }

  private static boolean isStandardInput(Path file) {
    return file.toString().equals("-");
  }

  /** The next few bytes, which are then still to be read. */
  public static byte[] head(BufferedInputStream in) throws IOException {
    in.mark(HEAD_BYTES);
    byte[] head = in.readNBytes(HEAD_BYTES);
    in.reset();
    return head;
  }

  /** Explains a failure to read or unpack what follows a place. */
  public static IOException unreadable(String place, IOException cause) {
    String reason = cause.getMessage() == null ? "the file is cut off" : cause.getMessage();
    return new IOException("cannot read past " + place + ": " + reason, cause);
  }

  private static byte[] headOf(Path file, BufferedInputStream in) throws IOException {
    try {
      return head(in);
    } catch (IOException e) {
      throw unreadable("the start of " + file, e);
    }
  }

  private static @Nullable String packingOf(Path file, BufferedInputStream in) throws IOException {
    byte[] head = headOf(file, in);
    // Some signatures are letters, such as "BZh", with which a list of ids may start too.
    if (IntStream.range(0, head.length).noneMatch(i -> head[i] >= 0 && head[i] < '\t')) {
      return null;
    }
    try {
      return ArchiveStreamFactory.detect(new ByteArrayInputStream(head));
    } catch (ArchiveException _) {
      // Then it may be compressed.
    }
    try {
      return CompressorStreamFactory.detect(new ByteArrayInputStream(head));
    } catch (CompressorException _) {
      return null;
    }
  }
}
