package quillstone.engine.store.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import quillstone.engine.store.disk.IndexFolder;
import quillstone.engine.store.disk.VersionKey;
import quillstone.model.cluster.HealthProblem;
import quillstone.model.document.Head;
import quillstone.model.document.Version;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;

/**
 * The puts that are kept without their terms. Searches miss them, so health names them until they
 * are replaced. Each is a line of a file, synced before the index has the put. Thread-safe.
 */
public final class Unindexed {
  public static final Duration REVIEW_PAUSE = Duration.ofSeconds(1);

  /** The number is the format's version. Only a node that has had such a put has the file. */
  private static final String NAME = "unindexed.1";

  /** About 10 MB with the longest ids. Once it is reached, there may be more than are noted. */
  private static final int MAX_NOTED = 10_000;

  private static final int MAX_NAMED = 10;
  private static final Codec<Head> CODEC = Codec.of(Head.class);

  private final IndexFolder folder;
  private final Path file;
  private final Set<Head> noted = new LinkedHashSet<>();
  private volatile List<HealthProblem> problems = List.of();

  public Unindexed(IndexFolder folder) throws IOException {
    this.folder = folder;
    file = folder.path().resolve(NAME);
    try {
      Files.readAllLines(file, ISO_8859_1).forEach(this::read);
    } catch (NoSuchFileException _) {
      // As on nearly every node.
    }
  }

  /** As of the latest {@link #review}. It takes no lock. */
  public List<HealthProblem> problems() {
    return problems;
  }

  /** Finds out which of the noted puts are still their ids' versions. */
  public synchronized void review(IndexState state) {
    if (noted.isEmpty()) {
      return;
    }
    List<String> ids;
    try (IndexSnapshot snapshot = state.pin()) {
      ids =
          noted.stream()
              .filter(head -> isCurrent(head, snapshot.catalog()))
              .map(head -> head.key().id())
              .toList();
    }
    if (noted.size() >= MAX_NOTED) {
      problems =
          List.of(
              HealthProblem.yellow(
                  ("%d or more documents failed to index, so searches miss them: report what the"
                          + " node's log says, and once that is mended rebuild the node")
                      .formatted(MAX_NOTED)));
    } else if (ids.isEmpty()) {
      problems = List.of();
    } else {
      problems =
          List.of(
              HealthProblem.yellow(
                  ("searches miss %d stored document(s) that failed to index, among them %s:"
                          + " report what the node's log says, and put each again or delete it")
                      .formatted(
                          ids.size(),
                          ids.stream().limit(MAX_NAMED).collect(joining("], [", "[", "]")))));
    }
  }

  synchronized void note(Head put) throws IOException {
    if (noted.size() < MAX_NOTED && !noted.contains(put)) {
      // The break comes first, to end a line that a crash or a failed write has torn.
      String line = "\n" + Base64.getEncoder().encodeToString(CODEC.encode(put));
      Files.writeString(file, line, CREATE, APPEND, SYNC);
      folder.syncNames();
      noted.add(put);
    }
  }

  private void read(String line) {
    try {
      noted.add(CODEC.decode(ByteBuffer.wrap(Base64.getDecoder().decode(line))));
    } catch (IllegalArgumentException | MalformedException _) {
      // The index never had the put of a torn line, so that was noted again.
    }
  }

  private static boolean isCurrent(Head put, Catalog catalog) {
    Version held =
        catalog.held().contains(put.key().shard())
            ? catalog.versionOf(VersionKey.of(put.key()))
            : Version.NONE;
    return held.equals(put.version());
  }
}
