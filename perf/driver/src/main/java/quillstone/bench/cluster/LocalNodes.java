package quillstone.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The nodes of a cluster on this machine, as its {@code cluster.json} lists them.
 *
 * @param coordinators those with that role, or all if none has it, as in OpenSearch
 */
public record LocalNodes(List<Node> nodes, List<URI> coordinators) {
  public static final LocalNodes UNKNOWN = new LocalNodes(List.of(), List.of());

  /** A process's start time is known only to about a second. */
  private static final Duration START_TIME_ERROR = Duration.ofSeconds(2);

  /** One node. It has no process if it has exited. */
  public record Node(
      String name, String rack, URI http, Path data, Optional<ProcessHandle> process) {}

  public static LocalNodes read(Path directory) throws IOException {
    Path file = directory.resolve("cluster.json");
    Instant written = Files.getLastModifiedTime(file).toInstant().plus(START_TIME_ERROR);
    var nodes = new ArrayList<Node>();
    var coordinators = new ArrayList<URI>();
    for (JsonNode node : new ObjectMapper().readTree(file.toFile()).path("nodes")) {
      nodes.add(
          new Node(
              node.path("name").asText(),
              node.path("rack").asText(),
              URI.create(node.path("http").asText()),
              Path.of(node.path("data").asText()),
              // A process that is younger than the file has merely been given a node's old pid.
              ProcessHandle.of(node.path("pid").asLong(-1))
                  .filter(p -> p.info().startInstant().filter(written::isAfter).isPresent())));
      if (node.path("roles").valueStream().anyMatch(role -> role.asText().equals("coordinator"))) {
        coordinators.add(nodes.getLast().http());
      }
    }
    return new LocalNodes(
        nodes, coordinators.isEmpty() ? nodes.stream().map(Node::http).toList() : coordinators);
  }

  /** Not a number once a node has exited, since its time is then unknown. */
  public double cpuSeconds() {
    return nodes.stream()
        .map(node -> node.process().filter(ProcessHandle::isAlive))
        .mapToDouble(process -> process.map(LocalNodes::cpuSeconds).orElse(Double.NaN))
        .sum();
  }

  public static double cpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  /** The size of all the nodes' files. */
  public long diskBytes() {
    var sizes =
        new SimpleFileVisitor<Path>() {
          long total;

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            total += attributes.size();
            return FileVisitResult.CONTINUE;
          }

          // A running node deletes files at any time.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) {
            return FileVisitResult.CONTINUE;
          }
        };
    try {
      for (Node node : nodes) {
        Files.walkFileTree(node.data(), sizes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return sizes.total;
  }
}
