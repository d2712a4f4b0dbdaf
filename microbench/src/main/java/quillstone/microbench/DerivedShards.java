package quillstone.microbench;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import quillstone.bench.workload.Corpus;
import quillstone.bench.workload.Share;
import quillstone.bench.workload.WriteMix;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.model.search.Task;
import quillstone.postings.NodePostings;
import quillstone.postings.PostingsSettings;
import quillstone.postings.PostingsSnapshot;
import quillstone.postings.analysis.AnalyzedDocument;
import quillstone.postings.analysis.DocumentAnalyzer;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.rank.Match;
import quillstone.postings.segment.Label;

/**
 * The derived index, loaded with the documents of the plain shards and then given the standard
 * writes.
 */
final class DerivedShards implements AutoCloseable {
  private static final int DELETED = -1;

  /** About the size of the version and title that a node keeps with each document. */
  private static final byte[] PAYLOAD = new byte[100];

  final CpuClock analyzing = new CpuClock();
  final CpuClock applying = new CpuClock();
  final CpuClock merging = new CpuClock();

  private final ExecutorService mergers = Executors.newFixedThreadPool(NodePostings.MERGE_THREADS);
  private final Layout layout;
  private final NodePostings postings;
  private final DocumentAnalyzer analyzer = new DocumentAnalyzer(Mapping.DEFAULT);
  private final WriteMix writes;

  /** The revision of each document that has been written. */
  private final Map<Long, Integer> revisions = new HashMap<>();

  private volatile PostingsSnapshot snapshot;

  DerivedShards(Layout layout, List<LeafReader> shards, int threads, long seed) {
    this.layout = layout;
    writes = new WriteMix(layout.documents(), layout.documents(), seed, Share.ALL);
    postings =
        new NodePostings(
            Mapping.DEFAULT, PostingsSettings.standard(Long.MAX_VALUE), merging.timing(mergers));
    List<StoredDocuments> stored =
        IntStream.range(0, shards.size())
            .<StoredDocuments>mapToObj(i -> new Generated(layout, i, shards.get(i).maxDoc()))
            .toList();
    try (var loaders = Executors.newFixedThreadPool(threads)) {
      postings.load(ShardSet.range(0, shards.size()), List.of(), stored, loaders).join();
    }
    snapshot = postings.snapshot();
  }

  List<Match> rank(Task.Rank task, ShardSet shards) {
    List<Match> matches = requireNonNull(snapshot.rank(task, shards, () -> false), "declined");
    if (!matches.isEmpty()) {
      writes.sawTopHit(Corpus.number(matches.getFirst().id()));
    }
    return matches;
  }

  /** Makes the workload's next write that falls to a shard held here. */
  synchronized void write() throws InterruptedException {
    WriteMix.Write write = writes.next();
    while (layout.key(write.number()).shard() >= layout.held()) {
      write = writes.next();
    }
    long number = write.number();
    Key key = layout.key(number);
    int old = revisions.getOrDefault(number, number < layout.documents() ? 0 : DELETED);
    postings.awaitRoom();
    if (write.kind() == WriteMix.Kind.DELETE || write.kind() == WriteMix.Kind.TAKEDOWN) {
      revisions.put(number, DELETED);
      applying.run(() -> publishAfter(() -> postings.remove(key)));
    } else {
      revisions.put(number, old + 1);
      byte[] source = layout.corpus().source(number, old + 1);
      AnalyzedDocument document = analyzing.get(() -> analyzer.analyze(source));
      applying.run(() -> publishAfter(() -> postings.put(key, document, old != DELETED, PAYLOAD)));
    }
  }

  NodePostings postings() {
    return postings;
  }

  @Override
  public void close() {
    postings.close();
    mergers.close();
  }

  private void publishAfter(Runnable change) {
    change.run();
    snapshot = postings.snapshot();
  }

  private record Generated(Layout layout, int shard, int size) implements StoredDocuments {
    @Override
    public boolean isWanted(int document) {
      return true;
    }

    @Override
    public Label label(int document) {
      return Label.of(layout.key(number(document)), PAYLOAD);
    }

    @Override
    public byte[] source(int document) {
      return layout.corpus().source(number(document), 0);
    }

    private long number(int document) {
      return (long) document * layout.shards() + shard;
    }
  }
}
