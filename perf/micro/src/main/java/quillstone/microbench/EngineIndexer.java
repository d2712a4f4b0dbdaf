package quillstone.microbench;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.DocOrder;
import quillstone.index.format.SegmentWriter;
import quillstone.index.io.BlockPool;
import quillstone.index.io.OwnedSections;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.Mapping;

/** Writes the workload's documents as segments of given sizes, each merged from several flushes. */
final class EngineIndexer {
  private static final int FLUSHED_DOCUMENTS = 8192;

  private final Workload workload;
  private final Mapping mapping;
  private final DocumentAnalyzer analyzer;
  private final CpuClock analyzing = new CpuClock();
  private final CpuClock buffering = new CpuClock();
  private final CpuClock flushing = new CpuClock();
  private final CpuClock merging = new CpuClock();

  EngineIndexer(Workload workload) {
    this.workload = workload;
    mapping = workload.archive().mapping();
    analyzer = new DocumentAnalyzer(mapping);
  }

  /** Builds the segments that no earlier run has. The first is divided among the copysets. */
  IndexFiles build(List<Double> shares, int copysets, int buffered, PrintStream out)
      throws IOException {
    int written = workload.documents() - buffered;
    double whole = shares.stream().mapToDouble(Double::doubleValue).sum();
    int[] starts = new int[shares.size() + 1];
    for (int i = 1; i < shares.size(); i++) {
      starts[i] = starts[i - 1] + (int) (written * shares.get(i - 1) / whole);
    }
    starts[shares.size()] = written;
    List<Path> files =
        Stream.concat(
                ShardSet.range(0, workload.shards()).cut(copysets).stream()
                    .map(own -> segment(0, starts[1], own)),
                IntStream.range(1, shares.size())
                    .mapToObj(
                        i ->
                            segment(
                                starts[i], starts[i + 1], ShardSet.range(0, workload.shards()))))
            .toList();
    long bytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
    out.printf("%d documents take %d bytes each%n", written, bytes / written);
    if (flushing.micros() > 0) {
      out.printf(
          "CPU for each, in us: analysis %.1f, buffering %.1f, a flush %.1f, a merge %.1f%n",
          analyzing.micros() / written,
          buffering.micros() / written,
          flushing.micros() / written,
          merging.micros() / written);
    }
    return new IndexFiles(
        workload.shards(),
        workload.spacing(),
        workload.deletedPercent(),
        files.stream().map(Path::toString).toList(),
        IntStream.range(written, workload.documents())
            .mapToObj(i -> new IndexFiles.Fresh(workload.key(i), workload.source(i)))
            .toList());
  }

  private Path segment(int from, int to, ShardSet shards) {
    String name = "%d-%d-in-%d-from-%d".formatted(from, to, shards.size(), shards.next(0));
    Path file = workload.folder().resolve(name);
    if (Files.exists(file)) {
      return file;
    }
    int[] numbers =
        IntStream.range(from, to).filter(n -> shards.contains(workload.key(n).shard())).toArray();
    try (var flushes = new OwnedSections(BlockPool.ofProcess())) {
      List<Segment> flushed =
          IntStream.range(0, Math.ceilDiv(numbers.length, FLUSHED_DOCUMENTS))
              .parallel()
              .map(i -> i * FLUSHED_DOCUMENTS)
              .mapToObj(start -> flush(numbers, start, flushes))
              .toList();
      return merging.get(() -> write(flushed, file));
    }
  }

  private Segment flush(int[] numbers, int from, OwnedSections sections) {
    int to = Math.min(numbers.length, from + FLUSHED_DOCUMENTS);
    Segment buffer = buffer(Arrays.copyOfRange(numbers, from, to));
    Path file = workload.folder().resolve("flush-" + from);
    Segment segment = flushing.get(() -> IndexFiles.read(write(List.of(buffer), file), sections));
    try {
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return segment;
  }

  private Segment buffer(int[] numbers) {
    var buffer = new WriteBuffer(mapping, null);
    for (int number : numbers) {
      byte[] source = workload.source(number);
      AnalyzedDocument document = analyzing.get(() -> analyzer.analyze(source));
      var _ = buffering.get(() -> buffer.add(workload.key(number), document));
    }
    return buffer.snapshot();
  }

  private Path write(List<Segment> sources, Path file) {
    Path unfinished = Path.of(file + ".tmp");
    try {
      try (OutputStream out = Files.newOutputStream(unfinished)) {
        SegmentWriter.write(
            mapping, new DocOrder(views(sources), _ -> true).sortedFor(mapping), out);
      }
      return Files.move(unfinished, file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<SegmentView> views(List<Segment> segments) {
    return segments.stream().map(segment -> new SegmentView(segment, Deletions.NONE)).toList();
  }
}
