package quillstone.engine.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;

/** What a power cut would leave of one folder, which began empty. The disk's lock guards it. */
final class DurableImage {
  private static final class Inode {
    byte[] synced = new byte[0];

    /** After a failed fsync the kernel may drop the pages, and a second does not say so. */
    boolean dropped;
  }

  private final Map<String, Inode> names = new HashMap<>();
  private Map<String, Inode> syncedNames = Map.of();

  void rewritten(String name) {
    names.put(name, new Inode());
  }

  void synced(Path file) throws IOException {
    Inode inode = names.get(file.getFileName().toString());
    if (Files.isDirectory(file)) {
      syncedNames = Map.copyOf(names);
    } else if (inode != null && !inode.dropped) {
      inode.synced = Files.readAllBytes(file);
    }
  }

  void syncFailed(String name) {
    names.getOrDefault(name, new Inode()).dropped = true;
  }

  void renamed(String from, String to) {
    names.put(to, names.remove(from));
  }

  void unlinked(String name) {
    names.remove(name);
  }

  /** Each change of a name since the folder's last fsync is kept or lost by chance. */
  void writeTo(Path folder, Random random) throws IOException {
    var all = new TreeSet<>(names.keySet());
    all.addAll(syncedNames.keySet());
    for (String name : all) {
      Inode inode = (random.nextBoolean() ? names : syncedNames).get(name);
      if (inode != null) {
        Files.write(folder.resolve(name), inode.synced);
      }
    }
  }
}
