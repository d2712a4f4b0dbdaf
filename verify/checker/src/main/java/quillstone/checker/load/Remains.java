package quillstone.checker.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static quillstone.checker.history.Promise.NO_TEXT_IN_LOGS;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Breach;

/**
 * Looks for documents in files, each by its word of random letters. It knows nothing of their
 * formats, but unpacks any Zstandard frame in them, whether or not anything still points to it.
 */
public final class Remains {
  private static final Pattern LETTERS = Pattern.compile("[k-z]{" + Documents.SECRET_LENGTH + ",}");
  private static final Pattern FRAME_START = Pattern.compile("\\x28\\xB5\\x2F\\xFD");

  private final Map<String, Integer> keyBySecret = new HashMap<>();

  public Remains(int keys) {
    for (int key = 0; key < keys; key++) {
      keyBySecret.put(Documents.secret(key), key);
    }
  }

  /** Records the keys in each file under {@code folder}, and returns all of them. */
  public BitSet search(Path folder, Consumer<Event> history) throws IOException {
    var all = new BitSet();
    File[] children = folder.toFile().listFiles();
    for (var child : children == null ? List.<File>of() : List.of(children)) {
      all.or(child.isDirectory() ? search(child.toPath(), history) : read(child.toPath(), history));
    }
    return all;
  }

  /** Records a breach if a log has a word of this run's documents or queries. */
  public static void searchLog(Path log, String tag, Consumer<Event> history) throws IOException {
    try (var lines = Files.lines(log, ISO_8859_1)) {
      lines
          .filter(new Documents(tag).words().asPredicate())
          .findFirst()
          .ifPresent(line -> history.accept(new Breach(NO_TEXT_IN_LOGS, log + " has: " + line)));
    }
  }

  private BitSet read(Path file, Consumer<Event> history) throws IOException {
    var keys = new BitSet();
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException removedMeanwhile) {
      return keys;
    }
    String text = new String(bytes, ISO_8859_1);
    addKeys(text, keys);
    FRAME_START.matcher(text).results().forEach(at -> addKeys(unpack(bytes, at.start()), keys));
    if (!keys.isEmpty()) {
      history.accept(new Event.OnDisk(file.toString(), keys.stream().boxed().toList()));
    }
    return keys;
  }

  private void addKeys(String text, BitSet keys) {
    for (var run = LETTERS.matcher(text); run.find(); ) {
      for (int at = 0; at + Documents.SECRET_LENGTH <= run.group().length(); at++) {
        Integer key = keyBySecret.get(run.group().substring(at, at + Documents.SECRET_LENGTH));
        if (key != null) {
          keys.set(key);
        }
      }
    }
  }

  /** Gives nothing for bytes that only start like a frame. */
  private static String unpack(byte[] bytes, int from) {
    int left = bytes.length - from;
    int size = Math.clamp(Zstd.getFrameContentSize(bytes, from, left), 0, Integer.MAX_VALUE);
    try (var frame = new ZstdInputStream(new ByteArrayInputStream(bytes, from, left))) {
      return new String(frame.readNBytes(size), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
