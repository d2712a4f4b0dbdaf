package quillstone.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Segment;
import quillstone.model.document.Condition;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Fetch;
import quillstone.model.search.Hit;
import quillstone.model.search.Query;
import quillstone.model.search.Value;
import quillstone.search.HitCollector.Candidate;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.Highlighter;
import quillstone.store.Snapshot;
import quillstone.store.StoredDocument;
import quillstone.store.Summary;

/** Makes hits of the very versions that were ranked. One search owns it. */
final class HitFetcher {
  private static final int BATCH = 64;
  private static final byte[] NO_SOURCE = new byte[0];

  private static final int MAX_KEPT_FILTER_BYTES = 1 << 12;

  /** Most searches want the same few fields. */
  private static volatile SourceFilter lastFilter = new SourceFilter(List.of(), List.of());

  private final Snapshot snapshot;
  private final SearchAccount account;
  private final boolean stamped;
  private final boolean revisions;
  private final int firstHits;
  private final Set<String> alsoIds;
  private final SourceFilter filter;
  private final @Nullable Summary summaries;
  private final @Nullable Highlighter highlighter;

  private final List<Candidate> candidates;
  private final List<Hit> hits;
  private StoredDocument[] batch = new StoredDocument[0];
  private int loaded;
  private boolean readBody;

  /**
   * Prepares to fetch.
   *
   * @param stamped whether hits with text have their stamps too
   * @param candidates may be added to until the first call of {@link #fetchSome}
   */
  HitFetcher(
      Mapping mapping,
      Query query,
      Fetch fetch,
      boolean stamped,
      List<Candidate> candidates,
      Snapshot snapshot,
      SearchAccount account) {
    this.snapshot = snapshot;
    this.account = account;
    this.candidates = candidates;
    hits = new ArrayList<>(candidates.size());
    this.stamped = stamped;
    revisions = fetch.revisions();
    firstHits = fetch.firstHits();
    alsoIds = fetch.alsoIds().isEmpty() ? Set.of() : Set.copyOf(fetch.alsoIds());
    filter = filterOf(fetch, account);
    summaries = fetch.source() ? new Summary(filter) : null;
    Highlighter wanted =
        fetch.highlights().isEmpty()
            ? null
            : new Highlighter(
                mapping, requireNonNullElse(fetch.marked(), query), fetch.highlights(), account);
    highlighter = wanted == null || wanted.marksNothing() ? null : wanted;
  }

  /**
   * Makes more hits: a batch of them, or up to one that needs its body. Unpacking a long filing
   * takes milliseconds, and a title no time. False once all are done.
   */
  boolean fetchSome() {
    if (hits.size() == loaded && loaded < candidates.size()) {
      loadBatch();
    }
    readBody = false;
    while (hits.size() < loaded && !readBody) {
      hits.add(fetch(candidates.get(hits.size()), batch[hits.size() % BATCH]));
    }
    return hits.size() < candidates.size();
  }

  List<Hit> hits() {
    return hits;
  }

  /** Those of one segment are read together. */
  @SuppressWarnings("ReferenceEquality") // A buffer compares by content, which is slow.
  private void loadBatch() {
    List<Candidate> next = candidates.subList(loaded, Math.min(candidates.size(), loaded + BATCH));
    batch = new StoredDocument[next.size()];
    int[] places = new int[next.size()];
    int[] docs = new int[next.size()];
    for (int first = 0; first < batch.length; first++) {
      if (batch[first] == null) {
        Segment segment = next.get(first).segment();
        int count = 0;
        for (int i = first; i < batch.length; i++) {
          places[count] = i;
          docs[count] = next.get(i).doc();
          count += next.get(i).segment() == segment ? 1 : 0;
        }
        var stored = snapshot.documents(segment, Arrays.copyOf(docs, count));
        for (int i = 0; i < count; i++) {
          batch[places[i]] = stored.get(i);
        }
      }
    }
    loaded += batch.length;
  }

  private Hit fetch(Candidate candidate, StoredDocument stored) {
    account.charge(stored.id().length);
    account.chargeText(Value.textBytes(candidate.sortValues()));
    String id = new String(stored.id(), UTF_8);
    boolean withText = hits.size() < firstHits || alsoIds.contains(id);
    Highlighter marker = withText ? highlighter : null;
    byte[] source = summaries == null || !withText ? NO_SOURCE : summaries.filter(stored.summary());
    readBody = source == null || marker != null;
    byte[] body = readBody ? bodyOf(stored) : NO_SOURCE;
    Map<String, List<String>> snippets = marker == null ? Map.of() : marker.snippets(body);
    source = source == null ? filtered(body) : source;
    account.refund(body.length);
    account.chargeText(source.length);
    return new Hit(
        stored.shard(),
        id,
        stored.version().number(),
        candidate.score(),
        candidate.sortValues(),
        source,
        snippets,
        stamped || !withText ? stored.version().latestStamp() : null,
        revisions && withText ? Condition.Unchanged.since(stored.version()) : null,
        withText ? stored.version().routing() : null,
        revisions && withText && stored.version().unrouted());
  }

  /** It stays charged. While it is unpacked, its packed form is held too. */
  private byte[] bodyOf(StoredDocument stored) {
    account.charge(2L * stored.bodyBytes());
    byte[] body = stored.body();
    account.refund(stored.bodyBytes());
    return body;
  }

  private byte[] filtered(byte[] body) {
    long workingBytes = filter.workingBytes(body.length);
    account.charge(workingBytes);
    byte[] kept = filter.apply(body, account::poll);
    account.refund(workingBytes);
    return kept;
  }

  /** Any will do for a fetch of no source. */
  private static SourceFilter filterOf(Fetch fetch, SearchAccount account) {
    SourceFilter last = lastFilter;
    if (!fetch.source()
        || (last.includes().equals(fetch.includes()) && last.excludes().equals(fetch.excludes()))) {
      return last;
    }
    long bytes = SourceFilter.bytesOf(fetch.includes()) + SourceFilter.bytesOf(fetch.excludes());
    account.charge(bytes);
    var made = new SourceFilter(fetch.includes(), fetch.excludes());
    if (bytes <= MAX_KEPT_FILTER_BYTES) {
      lastFilter = made;
    }
    return made;
  }
}
