package quillstone.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.DurableFiles;

/**
 * Where each collection's files are. The first has the index's folder itself, and each other one a
 * folder inside it, so that all are on one volume.
 */
public record CollectionFolders(Path root) {
  private static final String PREFIX = "collection-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "([1-9][0-9]{0,9})");

  /** The first shards of the collections that have folders of their own. */
  public List<Integer> list() throws IOException {
    if (!Files.isDirectory(root)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(root)) {
      return files
          .map(file -> NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Long.parseLong(name.group(1)))
          .filter(first -> first < ShardSet.END)
          .map(Long::intValue)
          .sorted()
          .toList();
    }
  }

  Path of(int firstShard) {
    return firstShard == 0 ? root : root.resolve(PREFIX + firstShard);
  }

  /** Durably removes all that the collection has. */
  void remove(int firstShard) throws IOException {
    if (firstShard == 0) {
      try (Stream<Path> files = Files.list(root)) {
        IOUtils.rm(files.filter(file -> !Files.isDirectory(file)).toArray(Path[]::new));
      }
    } else {
      IOUtils.rm(of(firstShard));
    }
    DurableFiles.syncFolder(root);
  }
}
