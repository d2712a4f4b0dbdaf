package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quillstone.index.analysis.DocumentAnalyzer;
import quillstone.index.buffer.WriteBuffer;
import quillstone.index.format.DocOrder;
import quillstone.index.format.SegmentWriter;
import quillstone.index.format.WrittenSegment;
import quillstone.index.io.AnonymousPages;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ByteSource;
import quillstone.index.io.ByteSource.Route;
import quillstone.index.io.Lease;
import quillstone.index.io.OwnedSections;
import quillstone.index.io.Section;
import quillstone.index.io.SectionFile;
import quillstone.index.segment.Deletions;
import quillstone.index.segment.SegmentView;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Query;
import quillstone.model.search.ScoreFloor;
import quillstone.model.search.Statistics;
import quillstone.search.match.QueryPlan;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TopScores;

/** Segments in memory that take changes in order, and are flushed and merged when a test says. */
public final class TestSegments {
  private final Mapping mapping;
  private final DocumentAnalyzer analyzer;
  private final Set<String> takenDown = new HashSet<>();

  /** The last is the write buffer's. */
  private final List<SegmentView> views = new ArrayList<>();

  /** It has no room, so each block goes as soon as the lease allows. */
  private final BlockPool pool = new BlockPool(0, 0, new AnonymousPages());

  private Lease lease = pool.lease();
  private WriteBuffer buffer;
  private int flushes;

  public TestSegments(Mapping mapping) {
    this.mapping = mapping;
    analyzer = new DocumentAnalyzer(mapping);
    buffer = new WriteBuffer(mapping, null);
    views.add(new SegmentView(buffer.snapshot(), Deletions.NONE));
  }

  public static MemorySegment write(Mapping mapping, List<SegmentView> sources) {
    var bytes = new ByteArrayOutputStream();
    try {
      SegmentWriter.write(mapping, new DocOrder(sources, _ -> true).sortedFor(mapping), bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return MemorySegment.ofArray(bytes.toByteArray());
  }

  /** The best hits of all shards, each as its id and score. */
  public static List<String> rank(CollectionSpec collection, Query query, List<SegmentView> views) {
    var plan = new QueryPlan(collection, query, Statistics.NONE);
    var top = new TopScores(1000, ScoreFloor.NONE);
    for (SegmentView view : views) {
      var search = new SegmentSearch(plan, view, ShardSet.range(0, collection.shardCount()));
      while (search.nextWindow()) {
        search.rankWindow(top);
      }
    }
    return describe(top);
  }

  public static List<String> describe(TopScores top) {
    return top.hits().stream()
        .map(hit -> new String(hit.segment().id(hit.doc()), UTF_8) + " " + hit.score())
        .toList();
  }

  /** Each call evicts every block, so that a load which lacks its check fails an assertion. */
  public List<SegmentView> views() {
    lease.close();
    while (!pool.shrink()) {}
    lease = pool.lease();
    return List.copyOf(views);
  }

  public void apply(List<Change> changes) {
    for (Change change : changes) {
      byte[] id = change.key().id().getBytes(UTF_8);
      views.replaceAll(
          view -> {
            int doc = view.segment().find(change.key().shard(), id);
            return doc < 0 ? view : view.without(doc);
          });
      if (change.action() == Action.TAKEDOWN) {
        takenDown.add(change.key().id());
      } else if (change.action() == Action.PUT && !takenDown.contains(change.key().id())) {
        buffer.add(change.key(), analyzer.analyze(change.body()));
        views.add(new SegmentView(buffer.snapshot(), views.removeLast().deletions()));
      }
    }
  }

  /** Writes the write buffer and up to so many of the newest segments as one. */
  public void flush(int merged) {
    List<SegmentView> sources = views.subList(Math.max(0, views.size() - 1 - merged), views.size());
    var segment = new WrittenSegment(mapping, open(write(mapping, sources)));
    sources.clear();
    // The two kinds of buffer take turns.
    buffer =
        ++flushes % 2 == 0
            ? new WriteBuffer(mapping, segment)
            : WriteBuffer.forLoad(mapping, segment);
    views.add(new SegmentView(segment, Deletions.NONE));
    views.add(new SegmentView(buffer.snapshot(), Deletions.NONE));
  }

  private Section open(MemorySegment written) {
    try {
      var file = SectionFile.read(ByteSource.of(written), 0, written.byteSize(), Route.CACHED);
      return new OwnedSections(pool).shared(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
