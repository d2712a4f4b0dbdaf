package quillstone.bench;

import static quillstone.bench.BenchSubcommand.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.QueryLines;
import quillstone.bench.workload.QueryMix;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.TextCorpus;
import quillstone.bench.workload.TextQuery;

/** Which queries to ask, and how many of them to audit. */
final class QueryOptions {
  @Option(
      names = "--mix",
      paramLabel = "MIX",
      converter = Converters.ToMix.class,
      defaultValue = "unique",
      description =
          "unique (no repeats), busy (40%% repeats), pages (snippets, a total and facets), lawyers"
              + " (Boolean query strings), narrow-unique or narrow-busy.")
  private QueryMix.Kind mix = QueryMix.Kind.UNIQUE;

  @Option(
      names = "--queries",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Real queries, one to a line, for a corpus of real text.")
  private @Nullable List<Path> files;

  @Option(
      names = "--audit",
      paramLabel = "N",
      description = "Answers to hold against exhaustive search, in each step and again at rest.")
  private int audited = 100;

  int audited() {
    return audited;
  }

  String label() {
    return files == null ? Converters.label(mix) : "given";
  }

  QueryMix mix(Corpus corpus, long documents, long seed, Share share, Consumer<String> log)
      throws IOException {
    var given = new ArrayList<TextQuery>();
    if (files != null) {
      if (!(corpus instanceof TextCorpus text)) {
        throw new IllegalArgumentException("--queries needs a corpus that was loaded with --text");
      }
      for (Path file : files) {
        List<String> lines = Files.readAllLines(file);
        int before = given.size();
        lines.forEach(line -> QueryLines.parse(line, text).ifPresent(given::add));
        log.accept(file + ": using " + (given.size() - before) + " of " + lines.size() + " lines");
      }
      require(!given.isEmpty(), "no usable query in " + files);
    }
    return new QueryMix(mix, corpus, documents, seed, share, given);
  }
}
