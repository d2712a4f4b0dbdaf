package quillstone.cli.text;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Reads every folder and file that an option, an argument or a node's settings name. */
public final class LocalPath {
  /**
   * What other programs take for a place elsewhere: {@code s3://bucket}, and a scheme or a host
   * with a colon before any slash, as in {@code s3:bucket}. A name with a time of day is none.
   */
  private static final Pattern REMOTE =
      Pattern.compile("://|^[^/]+:(?![0-9])|^[A-Za-z][A-Za-z0-9]*:[^/]*/|^[^/@]+@[^/:]+:");

  private LocalPath() {}

  /** Refuses a URL, which Java would take for a folder below the working one. */
  public static Path parse(String text) {
    String objection = objectionTo(text);
    if (objection != null) {
      throw new TypeConversionException(objection);
    }
    try {
      return Path.of(text);
    } catch (InvalidPathException e) {
      throw new TypeConversionException(String.valueOf(e.getMessage()));
    }
  }

  /** Null unless the text is a URL. */
  public static @Nullable String objectionTo(String text) {
    return REMOTE.matcher(text).find()
        ? "%s is a URL, and a folder or file must be on this machine. Only backups and lists of takedowns may be at s3://BUCKET/PATH. For the rest, mount the store or copy the files. If a local path is meant, begin it with ./ and give no double slash"
            .formatted(text)
        : null;
  }
}
