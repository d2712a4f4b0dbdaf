package quillstone.microbench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.MMapDirectory;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceParser;

/** Writes the workload's documents as one Lucene segment. */
final class LuceneIndexer {
  private static final SourceParser PARSER = new SourceParser(Mapping.DEFAULT);

  private LuceneIndexer() {}

  /** Builds the index unless an earlier run has, and opens it. */
  static DirectoryReader open(Workload workload) throws IOException {
    var directory = new MMapDirectory(workload.folder().resolve("lucene"));
    // Otherwise page faults would count as searching.
    directory.setPreload(MMapDirectory.ALL_FILES);
    if (!DirectoryReader.indexExists(directory)) {
      var policy = new LogDocMergePolicy();
      policy.setMergeFactor(100);
      var config =
          new IndexWriterConfig(Analyzers.of(Mapping.DEFAULT))
              .setRAMBufferSizeMB(256)
              .setMergePolicy(policy)
              .setMergeScheduler(new SerialMergeScheduler())
              .setCommitOnClose(false);
      try (var writer = new IndexWriter(directory, config)) {
        IntStream.range(0, workload.documents())
            .parallel()
            .forEach(number -> add(writer, workload.source(number)));
        writer.forceMerge(1);
        writer.commit();
      }
    }
    return DirectoryReader.open(directory);
  }

  private static void add(IndexWriter writer, byte[] source) {
    try {
      writer.addDocument(LuceneDocuments.of(PARSER, source));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
