package quillstone.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quillstone.bench.opinions.Opinion;

@Command(
    name = "opinions",
    description = "Makes opinions.ndjson and passages.ndjson, real text for `load --text`.")
final class OpinionsCommand extends BenchSubcommand {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int FILES_AT_ONCE = 64;

  @Parameters(
      index = "0",
      paramLabel = "CHECKOUT",
      description = "A checkout of github.com/brianwc/bulk_scotus.")
  private Path checkout = Path.of("");

  @Parameters(index = "1", paramLabel = "OUT", description = "The folder to write them to.")
  private Path out = Path.of("");

  @Override
  int execute() throws IOException {
    require(Files.isDirectory(checkout), checkout + " is not a folder");
    List<Path> files;
    try (Stream<Path> all = Files.walk(checkout)) {
      files = all.filter(file -> file.toString().endsWith(".json")).sorted().toList();
    }
    require(!files.isEmpty(), checkout + " holds no .json files");
    Files.createDirectories(out);
    long opinions = 0;
    long passages = 0;
    try (BufferedWriter wholes = Files.newBufferedWriter(out.resolve("opinions.ndjson"));
        BufferedWriter parts = Files.newBufferedWriter(out.resolve("passages.ndjson"))) {
      Stream<Opinion> read =
          files.stream()
              .gather(Gatherers.mapConcurrent(FILES_AT_ONCE, OpinionsCommand::read))
              .flatMap(Optional::stream);
      for (var each = read.iterator(); each.hasNext(); opinions++) {
        Opinion opinion = each.next();
        wholes.write(opinion.whole() + "\n");
        for (ObjectNode passage : opinion.passages()) {
          parts.write(passage + "\n");
          passages++;
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    print(
        "%d opinions and %d passages in %s. %d files were blocked or had no text."
            .formatted(opinions, passages, out, files.size() - opinions));
    return 0;
  }

  private static Optional<Opinion> read(Path file) {
    try {
      return Opinion.of(JSON.readTree(file.toFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException(file + ": " + e.getMessage(), e));
    }
  }
}
