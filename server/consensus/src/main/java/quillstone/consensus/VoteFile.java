package quillstone.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.StoredFormat;
import quillstone.model.runtime.DurableFiles;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * The term and vote that this controller has let others know of, kept beside Ratis's own file.
 *
 * <p>Ratis puts its file in place even if the write failed, and then goes on in the new term. On
 * full disks, one election would leave every controller with a log that cannot be opened.
 */
final class VoteFile {
  /** The candidate is empty if there was no vote in the term. */
  record Vote(long term, String candidate) {}

  private static final Logger LOG = LoggerFactory.getLogger(VoteFile.class);
  private static final StoredFormat<Vote> FORMAT =
      new StoredFormat<>("the controller's vote file", 1, Codec.of(Vote.class));

  private final Path own;
  private final Path ofRatis;

  VoteFile(Path folder) {
    own = folder.resolve("vote");
    ofRatis = folder.resolve("raft-meta");
  }

  List<Path> paths() {
    return List.of(own, ofRatis);
  }

  void write(Vote vote) throws IOException {
    DurableFiles.replace(own, FORMAT.encode(vote));
  }

  /**
   * Writes Ratis's file afresh, unless it is of a later term. Call it before Ratis starts.
   *
   * @param termOfLog stands in if neither file has got that far
   */
  void restore(long termOfLog) throws IOException {
    Vote vote = read();
    long termOfRatis = termOfRatis();
    if (vote == null || vote.term() < termOfLog) {
      vote = termOfRatis < termOfLog ? new Vote(termOfLog, "") : null;
    }
    if (vote != null && termOfRatis <= vote.term()) {
      var properties = new Properties();
      properties.setProperty("term", Long.toString(vote.term()));
      properties.setProperty("votedFor", vote.candidate());
      var text = new StringWriter();
      properties.store(text, null);
      DurableFiles.replace(ofRatis, text.toString().getBytes(UTF_8));
    }
  }

  private @Nullable Vote read() throws IOException {
    try {
      return FORMAT.decode(Files.readAllBytes(own));
    } catch (NoSuchFileException _) {
      return null;
    } catch (MalformedException damage) {
      LOG.warn("Going by Ratis's term and vote alone: {}", damage.getMessage());
      return null;
    }
  }

  /** Negative if the file is not whole. */
  private long termOfRatis() throws IOException {
    var properties = new Properties();
    try {
      properties.load(new StringReader(new String(Files.readAllBytes(ofRatis), UTF_8)));
      return properties.containsKey("votedFor")
          ? Long.parseLong(properties.getProperty("term"))
          : -1;
    } catch (NoSuchFileException | IllegalArgumentException damage) {
      return -1;
    }
  }
}
