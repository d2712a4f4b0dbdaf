package quillstone.checker.fault;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import quillstone.checker.fault.Status.StuckException;

/** The ways in which a node can lose data. Those that change its folder need it to be dead. */
record Disks(LocalCluster cluster, Random random) {
  /** Copies a running node's folder as it is at one moment. */
  void copy(String name) throws IOException, InterruptedException {
    cluster.shell().run(List.of("rm", "-rf", oldCopy(name)));
    cluster.signal("STOP", List.of(name));
    try {
      Thread.sleep(200); // System calls that were under way still finish.
      cluster.shell().run(List.of("cp", "-a", folder(name), oldCopy(name)));
    } finally {
      cluster.signal("CONT", List.of(name));
    }
  }

  boolean hasCopy(String name) {
    return Files.exists(oldCopy(name));
  }

  boolean hasCopyWithSegments(String name) {
    return !segmentsIn(oldCopy(name)).isEmpty();
  }

  /** A node writes segments only now and then, and without any a fault on them would do nothing. */
  void awaitSegments(String name) throws InterruptedException, StuckException {
    Status.awaitEndOf(
        () ->
            segmentsIn(folder(name)).isEmpty()
                ? Optional.of(name + " has written no segment")
                : Optional.empty());
  }

  /** Segments count as old only once the store has later writes, and not just the log. */
  void awaitNewerStore(String name) throws InterruptedException, StuckException {
    long dueMillis = System.currentTimeMillis() + 10_000;
    File manifest = folder(name).resolve("index/manifest").toFile();
    Status.awaitEndOf(
        () ->
            manifest.lastModified() < dueMillis
                ? Optional.of(name + " has not written its manifest")
                : Optional.empty());
  }

  void restoreCopy(String name) throws IOException, InterruptedException {
    cluster.shell().run(List.of("rm", "-rf", folder(name)));
    cluster.shell().run(List.of("cp", "-a", oldCopy(name), folder(name)));
  }

  void empty(String name) throws IOException, InterruptedException {
    cluster.shell().run(List.of("rm", "-rf", folder(name)));
    Files.createDirectory(folder(name));
  }

  /** Flips a bit in one file of some top-level folder, or cuts the file short, or removes it. */
  String corrupt(String name) throws IOException {
    List<Path> files;
    try (var all = Files.walk(folder(name))) {
      files =
          all.filter(file -> file.toFile().isFile() && file.toFile().length() > 0)
              // Nothing reads the file by which a node notices a stalled disk.
              .filter(file -> !file.endsWith("probe"))
              .sorted()
              .toList();
    }
    int depth = folder(name).getNameCount();
    Path part = pick(files.stream().map(file -> file.getName(depth)).distinct().toList());
    Path victim = pick(files.stream().filter(file -> file.getName(depth).equals(part)).toList());
    return corrupt(victim);
  }

  /** Damages every other segment, and says how. */
  List<String> corruptSegments(String name) throws IOException {
    var damage = new ArrayList<String>();
    List<Path> files = segmentsIn(folder(name));
    for (int i = 0; i < files.size(); i += 2) {
      damage.add(corrupt(files.get(i)));
    }
    return damage;
  }

  /** Swaps a node's segments for those in the old copies of some nodes, and counts these. */
  int replaceSegments(String name, List<String> donors) throws IOException {
    for (Path file : segmentsIn(folder(name))) {
      Files.delete(file);
    }
    for (String donor : donors) {
      for (Path file : segmentsIn(oldCopy(donor))) {
        Path target = folder(name).resolve(oldCopy(donor).relativize(file));
        Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    return segmentsIn(folder(name)).size();
  }

  private static List<Path> segmentsIn(Path folder) {
    File[] files =
        folder
            .resolve("index")
            .toFile()
            .listFiles(file -> file.getName().endsWith(".segment") && file.length() > 0);
    return files == null ? List.of() : Stream.of(files).map(File::toPath).sorted().toList();
  }

  private String corrupt(Path victim) throws IOException {
    int how = random.nextInt(4);
    if (how == 0) {
      Files.delete(victim);
      return "removed " + victim;
    }
    try (var file = new RandomAccessFile(victim.toFile(), "rw")) {
      long position = (long) (random.nextDouble() * file.length());
      if (how == 1) {
        file.setLength(position);
        return "cut " + victim + " at " + position;
      }
      file.seek(position);
      int old = file.read();
      file.seek(position);
      file.write(old ^ 0x10);
      return "flipped a bit of " + victim + " at " + position;
    }
  }

  private Path pick(List<Path> paths) {
    return paths.get((int) (random.nextDouble() * paths.size()));
  }

  private Path folder(String name) {
    return Path.of(cluster.node(name).data());
  }

  private Path oldCopy(String name) {
    return Path.of(cluster.node(name).data() + ".old");
  }
}
