package quillstone.cli.text;

import static org.apache.commons.compress.compressors.CompressorStreamFactory.BZIP2;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.GZIP;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.ZSTANDARD;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.ArchiveException;
import org.apache.commons.compress.archivers.ArchiveStreamFactory;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.jspecify.annotations.Nullable;

/** Opens a file that a user names, which may be compressed. */
public final class InputFile {
  private static final Set<String> READ = Set.of(GZIP, BZIP2, ZSTANDARD);

  /** A tar file is known by its first block. */
  private static final int HEAD_BYTES = 512;

  private InputFile() {}

  /** The name {@code -} stands for standard input. */
  public static BufferedInputStream open(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file");
    }
    var in =
        new BufferedInputStream(
            file.toString().equals("-") ? System.in : Files.newInputStream(file));
    String packing;
    try {
      packing = packingOf(head(in));
      if (packing != null && READ.contains(packing)) {
        // The JDK's own reader takes anything unreadable after a member for the end of the input.
        in =
            new BufferedInputStream(
                new CompressorStreamFactory(/* decompressUntilEOF= */ true)
                    .createCompressorInputStream(packing, in));
        packing = packingOf(head(in));
      }
    } catch (IOException e) {
      in.close();
      throw unreadable("the start of " + file, e);
    }
    if (packing != null) {
      in.close();
      throw new IOException(
          "%s is a compressed file or an archive (%s): unpack it first. Only one layer of gzip, bzip2 or zstd is read"
              .formatted(file, packing));
    }
    return in;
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

  private static @Nullable String packingOf(byte[] head) {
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
