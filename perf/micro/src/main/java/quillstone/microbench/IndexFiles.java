package quillstone.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import quillstone.bench.workload.Corpus;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ByteSource.Route;
import quillstone.index.io.FileSource;
import quillstone.index.io.OwnedSections;
import quillstone.index.io.Section;
import quillstone.index.io.SectionFile;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.Segment;
import quillstone.index.segment.SegmentView;
import quillstone.model.document.Key;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/**
 * A node's index as {@link EngineIndexer} has left it. Opening it takes no corpus.
 *
 * @param spacing the node has one in so many of the corpus's documents
 * @param deletedPercent how many of them are dead
 * @param segments the files' paths
 */
record IndexFiles(
    int shards, long spacing, int deletedPercent, List<String> segments, List<Fresh> buffered) {
  /** A document that is in no segment yet. */
  record Fresh(Key key, byte[] source) {}

  private static final OwnedSections KEPT = new OwnedSections(BlockPool.ofProcess());

  /** All of it is in memory, as on a node that has room, and stays so without a lease. */
  static WrittenSegment read(Path file, OwnedSections sections) {
    try (var source = new FileSource(file, DiskGate.OPEN)) {
      Section section = sections.shared(SectionFile.read(source, 0, source.size(), Route.CACHED));
      section.wantFrom(0);
      section.pin(0, section.size());
      return new WrittenSegment(Mapping.DEFAULT, section);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  EngineIndex open() {
    var opened = new ArrayList<Segment>();
    segments.forEach(file -> opened.add(read(Path.of(file), KEPT)));
    var analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
    var buffer = new WriteBuffer(Mapping.DEFAULT, opened.getFirst());
    for (Fresh fresh : buffered) {
      var _ = buffer.add(fresh.key, analyzer.analyze(fresh.source));
    }
    opened.add(buffer.snapshot());
    return new EngineIndex(
        new CollectionSpec("benchmark", shards, Mapping.DEFAULT),
        opened.stream().map(this::withDead).toList());
  }

  private SegmentView withDead(Segment segment) {
    var dead = new BitSet();
    for (int doc = 0; doc < segment.size(); doc++) {
      long number = Corpus.number(new String(segment.id(doc), UTF_8)) / spacing;
      dead.set(doc, number % 100 < deletedPercent);
    }
    return new SegmentView(segment, Deletions.of(dead));
  }
}
