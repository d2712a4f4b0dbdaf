package quillstone.engine;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.lucene.util.IOSupplier;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.StandardCorpus;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.io.BlockPool;
import quillstone.index.segment.Deletions;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.IndexFolder;
import quillstone.store.disk.SegmentFile;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.state.MaskedSource;
import quillstone.store.state.PreparedChange;
import quillstone.store.state.Rewrite;
import quillstone.store.state.SegmentBuilder;

/**
 * Times one thread's flushes, merges and erasures of standard documents. Its arguments are a
 * folder, which is filled if it is new, the shards, the rounds, and a pattern for the cases.
 */
final class RewriteBenchmark {
  private static final int SMALL = 1 << 12;
  private static final int MEDIUM = 1 << 15;
  private static final int PART = Integer.getInteger("part", 3) * MEDIUM;
  private static final int LARGE = 4 * PART;

  /** Half an hour's edits, deletes and takedowns at the target's rate leave one in so many dead. */
  private static final int DEAD_ONE_IN = 230;

  private static final Corpus CORPUS = new StandardCorpus(1);

  private final DocumentAnalyzer analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
  private final SegmentFiles files;
  private final int shards;
  private final String cases;
  private int documents;

  private RewriteBenchmark(SegmentFiles files, int shards, String cases) {
    this.files = files;
    this.shards = shards;
    this.cases = cases;
  }

  public static void main(String[] arguments) throws IOException {
    Path path = Path.of(arguments[0]);
    var folder = new IndexFolder(path, DiskGate.OPEN, IndexFolder.deviceOf(path));
    try (var files =
        new SegmentFiles(folder, Mapping.DEFAULT, BlockPool.ofProcess(), Runnable::run)) {
      new RewriteBenchmark(files, Integer.parseInt(arguments[1]), arguments[3])
          .run(Integer.parseInt(arguments[2]));
    }
  }

  private void run(int rounds) throws IOException {
    for (String name : files.list()) {
      var _ = files.open(name);
    }
    if (files.all().isEmpty()) {
      fill();
    }
    for (int round = 0; round < rounds; round++) {
      time("flush-small", 8, () -> buffer(SMALL)::finish);
      time("flush-medium", 1, () -> buffer(MEDIUM)::finish);
      time("merge-small", 4, () -> () -> rewrite(ofSizes(SMALL)));
      time("merge-medium", 1, () -> () -> rewrite(ofSizes(MEDIUM)));
      time("merge-large", 1, () -> () -> rewrite(ofSizes(LARGE, MEDIUM)));
      time("merge-parts", 1, () -> () -> rewrite(ofSizes(PART)));
      time("erase", 1, () -> () -> rewrite(ofSizes(LARGE)));
      System.out.println();
    }
  }

  private void fill() throws IOException {
    var parts = new ArrayList<MaskedSource>();
    while (documents < LARGE) {
      var flushes = new ArrayList<MaskedSource>();
      while (flushes.size() < PART / MEDIUM) {
        flushes.addAll(buffer(MEDIUM).finish());
      }
      parts.addAll(rewrite(flushes));
      flushes.forEach(flush -> flush.file().release());
    }
    var _ = rewrite(parts);
    for (int i = 0; i < 4; i++) {
      var _ = buffer(SMALL).finish();
      var _ = buffer(MEDIUM).finish();
    }
  }

  private SegmentBuilder buffer(int count) throws IOException {
    var builder = new SegmentBuilder(files, Long.MAX_VALUE);
    for (int end = documents + count; documents < end; documents++) {
      var version = new Version(false, 0, new Stamp(1, documents, documents));
      var change =
          new Change(Key.of(Corpus.id(documents), shards), version, CORPUS.source(documents, 0));
      builder.add(List.of(PreparedChange.of(change, analyzer)));
    }
    return builder;
  }

  private List<MaskedSource> ofSizes(Integer... sizes) {
    var random = new SplittableRandom();
    var sources = new ArrayList<MaskedSource>();
    for (SegmentFile file : files.all()) {
      if (List.of(sizes).contains(file.size())) {
        var dead = new BitSet();
        random.ints(file.size() / DEAD_ONE_IN, 0, file.size()).forEach(dead::set);
        sources.add(new MaskedSource(file, Deletions.of(dead), file.shards(), 0));
      }
    }
    return sources;
  }

  private List<MaskedSource> rewrite(List<MaskedSource> sources) throws IOException {
    return Rewrite.write(sources, files).files().stream().map(MaskedSource::of).toList();
  }

  /** Freeing the result counts, in place of freeing the sources. */
  private void time(String name, int repeats, IOSupplier<IOSupplier<List<MaskedSource>>> prepared)
      throws IOException {
    if (!name.matches(cases)) {
      return;
    }
    var threads = ManagementFactory.getThreadMXBean();
    double nanos = 0;
    double bytes = 0;
    long written = 0;
    for (int i = 0; i < repeats; i++) {
      IOSupplier<List<MaskedSource>> work = prepared.get();
      long start = threads.getCurrentThreadCpuTime();
      SegmentFile result = work.get().getFirst().file();
      bytes += result.bytes();
      written += result.size();
      result.release();
      nanos += threads.getCurrentThreadCpuTime() - start;
    }
    System.out.printf("%s %.1f us, %.0f bytes; ", name, nanos / 1e3 / written, bytes / written);
  }
}
