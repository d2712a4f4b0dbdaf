package quillstone.consensus;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What a node must know of a controller's folder before it is opened. */
public final class ControllerFiles {
  private ControllerFiles() {}

  /** The claim and the two records of the vote. A start makes up for damage to any of them. */
  public static List<Path> smallOnesIn(Path root) {
    Path segments = root.resolve("log").resolve(LogFolder.GROUP.toString()).resolve("current");
    var files = new ArrayList<>(new VoteFile(segments).paths());
    files.add(root.resolve("claim"));
    return files;
  }
}
