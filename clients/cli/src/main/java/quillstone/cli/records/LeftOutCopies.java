package quillstone.cli.records;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.cli.text.Terminal;
import quillstone.records.backup.Origin;

/** Keeps an export that was read without the copies of some nodes from passing for whole. */
final class LeftOutCopies {
  /** What mends it, for as long as its cluster lives. */
  static final String EXPORT_AGAIN =
      "Start each of those nodes, or if its disk is lost for good, drain it and run `quillstone override wiped`. Then export again";

  private LeftOutCopies() {}

  /** An earlier release's export may have no origin. */
  static List<String> of(@Nullable Origin origin) {
    return origin == null ? List.of() : origin.leftOut();
  }

  /**
   * Fails if the export says that an override had left out a copy.
   *
   * @param subject begins the sentence, up to "may lack"
   */
  static void requireNone(@Nullable Origin origin, String subject, String advice)
      throws IOException {
    if (!of(origin).isEmpty()) {
      throw new IOException(
          Terminal.safe(
              "%s may lack acknowledged writes and takedowns: it was read when an override had left out the copies on %s. %s"
                  .formatted(subject, String.join(", ", of(origin)), advice)));
    }
  }
}
