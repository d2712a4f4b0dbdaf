package quillstone.search;

import java.util.List;
import quillstone.index.segment.Segment;
import quillstone.model.search.Query;
import quillstone.model.search.Rescoring;
import quillstone.model.search.Statistics;
import quillstone.search.account.SearchAccount;
import quillstone.search.match.SegmentSearch;
import quillstone.search.match.TieBar;
import quillstone.search.match.WindowFilter;
import quillstone.search.match.WindowScorer;

/**
 * The scores of a {@link Rescoring.Part}. The query's own score is no bound of them, so every match
 * is scored.
 */
final class PartScores implements WindowScores {
  private final Rescoring.Part part;
  private final WindowScorer own;
  private final List<PartScores> inner;
  private final WindowScores functions;
  private final SearchAccount account;

  PartScores(Rescoring.Part part, WindowFilter.Factory search, Statistics statistics) {
    this.part = part;
    account = search.account();
    List<Rescoring.Part> parts =
        switch (part) {
          case Rescoring.Part.Plain _ -> List.of();
          case Rescoring.Part.Joined joined -> joined.parts();
          case Rescoring.Part.Changed changed -> List.of(changed.inner());
        };
    inner = parts.stream().map(each -> new PartScores(each, search, statistics)).toList();
    functions =
        part instanceof Rescoring.Part.Changed(Rescoring change)
            ? new FunctionScores(change, search)
            : new WindowScores() {};
    own =
        part instanceof Rescoring.Part.Changed
            ? inner.getFirst().own
            : new WindowScorer(
                search,
                parts.isEmpty() ? part.query() : new Query.ConstantScore(part.query()),
                statistics);
  }

  @Override
  public void startSegment(Segment segment) {
    if (!(part instanceof Rescoring.Part.Changed)) {
      own.startSegment(segment);
    }
    functions.startSegment(segment);
    inner.forEach(each -> each.startSegment(segment));
  }

  @Override
  public void narrow(SegmentSearch search, float bar) {}

  @Override
  public void startWindow(SegmentSearch search) {
    if (!(part instanceof Rescoring.Part.Changed)) {
      own.startWindow(search.window());
    }
    functions.startWindow(search);
    inner.forEach(each -> each.startWindow(search));
  }

  @Override
  public float score(int doc, float queryScore) {
    account.poll(Long.SIZE);
    if (!own.matches(doc)) {
      return 0;
    }
    return switch (part) {
      case Rescoring.Part.Plain _ -> own.score(doc);
      case Rescoring.Part.Changed _ ->
          functions.score(doc, inner.getFirst().score(doc, queryScore));
      case Rescoring.Part.Joined joined -> {
        double best = 0;
        double others = 0;
        for (PartScores each : inner) {
          double score = each.score(doc, queryScore);
          others += Math.min(best, score);
          best = Math.max(best, score);
        }
        yield (float) Math.min(Float.MAX_VALUE, best + others * joined.tieBreaker());
      }
    };
  }

  @Override
  public void scoreAbove(SegmentSearch search, TieBar bar, SegmentSearch.ScoreSink sink) {
    scoreAll(search, sink);
  }

  /** The query's own are of no use, and the parts need the thread's batch. */
  @Override
  public void scoreAll(SegmentSearch search, SegmentSearch.ScoreSink sink) {
    search.window().forEach(doc -> sink.accept(doc, Float.NaN));
  }
}
