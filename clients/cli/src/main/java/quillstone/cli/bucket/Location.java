package quillstone.cli.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import quillstone.cli.text.LocalPath;

/** Where an operator keeps a backup or a list. */
public sealed interface Location {
  /** A folder or a file. */
  record Local(Path path) implements Location {
    @Override
    public String toString() {
      return path.toString();
    }
  }

  /**
   * An object, or all that are below a prefix.
   *
   * @param key with no slash at either end. It is empty for the whole bucket
   */
  record InBucket(String bucket, String key) implements Location {
    private static final String SCHEME = "s3://";
    private static final Pattern URL =
        Pattern.compile("s3://([A-Za-z0-9][\\w.-]{1,254})(?:/(.*?))?/?");

    /** A key may have 1,024 bytes, and the names that are added take up to 68. */
    private static final int MAX_KEY_BYTES = 900;

    /** What the keys of all below it begin with. */
    String prefix() {
      return key.isEmpty() ? "" : key + "/";
    }

    InBucket child(String name) {
      return new InBucket(bucket, prefix() + name);
    }

    /** The last step of its key. */
    String name() {
      return key.substring(key.lastIndexOf('/') + 1);
    }

    InBucket sibling(String name) {
      return new InBucket(bucket, key.substring(0, key.lastIndexOf('/') + 1) + name);
    }

    @Override
    public String toString() {
      return SCHEME + bucket + "/" + key;
    }

    private static InBucket parse(String text) {
      Matcher parts = URL.matcher(text);
      String key = parts.matches() ? Objects.toString(parts.group(2), "") : "/";
      // Stores and proxies differ on what such a key means.
      boolean odd =
          !key.isEmpty()
              && (Stream.of(key.split("/", -1)).anyMatch(List.of("", ".", "..")::contains)
                  || key.chars().anyMatch(Character::isISOControl));
      if (odd || key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
        throw new TypeConversionException(
            "expected s3://BUCKET/PATH, with no credentials, no empty or dotted step, and a path of at most %d bytes"
                .formatted(MAX_KEY_BYTES));
      }
      return new InBucket(parts.group(1), key);
    }
  }

  /** Reads an argument. */
  final class Parser implements ITypeConverter<Location> {
    @Override
    public Location convert(String text) {
      return text.startsWith(InBucket.SCHEME)
          ? InBucket.parse(text)
          : new Local(LocalPath.parse(text));
    }
  }
}
