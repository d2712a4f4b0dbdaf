package quillstone.checker.judge;

import static quillstone.checker.history.Promise.COUNTS_AND_FACETS;
import static quillstone.checker.history.Promise.EXACT_HITS;
import static quillstone.checker.history.Promise.FINDS_NEW_VERSION;
import static quillstone.checker.history.Promise.FRESH_SEARCH;
import static quillstone.checker.history.Promise.HONEST_COVERAGE;
import static quillstone.checker.history.Promise.NO_MAJORITY_REFUSES;
import static quillstone.checker.history.Promise.OTHERS_ANSWER;
import static quillstone.checker.history.Promise.PLANNED_WORK;
import static quillstone.checker.history.Promise.SNIPPETS;
import static quillstone.checker.history.Search.ANY_COLOUR;
import static quillstone.checker.judge.Story.COMPLETE;
import static quillstone.checker.judge.Story.MATCH;
import static quillstone.checker.judge.Story.WITHOUT_SHARD_0;
import static quillstone.checker.judge.Story.delete;
import static quillstone.checker.judge.Story.page;
import static quillstone.checker.judge.Story.put;
import static quillstone.checker.judge.Story.search;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.checker.history.Event.Phase;
import quillstone.checker.history.Result.Bucket;
import quillstone.checker.history.Result.Coverage;
import quillstone.checker.history.Result.Hit;
import quillstone.checker.history.Result.Page;
import quillstone.checker.history.Search;
import quillstone.checker.history.Search.Shape;
import quillstone.checker.history.Write;

/** Each history starts with put 1, and is allowed up to its last step. */
class SearchCheckTest {
  private static final Write HEAVIER = new Write(9, Write.Kind.PUT, 1, 0);

  private final Story story = new Story();

  @BeforeEach
  void putAndFind() {
    story.write(put(1), 201);
    story.find(put(1));
  }

  @Test
  void aSearchShowsAnOlderVersion() {
    long overlapping = story.beginSearch(MATCH);
    story.write(put(2), 200);
    story.endSearch(overlapping, page(COMPLETE, put(1)));
    story.breaks(FRESH_SEARCH, () -> story.find(put(1)));
  }

  @Test
  void aPageOfResultsNeedsAnExactTotal() {
    Search search = search(Shape.PAGE, ANY_COLOUR, 20);
    var hits = List.of(new Hit(0, 1, 0, 0, 1));
    var buckets = List.of(new Bucket(0, 1, 1));
    story.ask(search, new Page(1, COMPLETE, 1, true, hits, buckets));
    story.breaks(
        COUNTS_AND_FACETS, () -> story.ask(search, new Page(1, COMPLETE, 1, false, hits, buckets)));
  }

  @Test
  void soDoesASearchThatCountsAsByDefault() {
    var search = new Search(Shape.MATCH, 0, 1, ANY_COLOUR, 20, 250, false, Search.DEFAULT_COUNT);
    var hits = List.of(Story.hit(put(1)));
    story.ask(search, new Page(1, COMPLETE, 1, true, hits, List.of()));
    story.breaks(
        COUNTS_AND_FACETS,
        () -> story.ask(search, new Page(1, COMPLETE, 1, false, hits, List.of())));
  }

  @Test
  void aSearchShowsADeletedDocument() {
    long request = story.send(delete(2));
    story.find();
    story.find(put(1));
    story.answer(request, 200);
    story.breaks(FRESH_SEARCH, () -> story.find(put(1)));
  }

  @Test
  void aCompleteAnswerLeavesOutADocument() {
    story.ask(MATCH, page(WITHOUT_SHARD_0));
    story.breaks(FINDS_NEW_VERSION, story::find);
  }

  @Test
  void aFullPageLeavesOutABetterDocument() {
    Search best = search(Shape.MATCH, ANY_COLOUR, 1);
    story.write(HEAVIER, 201);
    story.ask(best, page(COMPLETE, HEAVIER));
    story.breaks(FINDS_NEW_VERSION, () -> story.ask(best, page(COMPLETE, put(1))));
  }

  @Test
  void hitsAreOutOfOrder() {
    story.write(HEAVIER, 201);
    story.find(HEAVIER, put(1));
    story.breaks(EXACT_HITS, () -> story.find(put(1), HEAVIER));
  }

  @Test
  void aHitMatchesOnlyByItsOldText() {
    Search oldColour = search(Shape.MATCH, Write.colour(1), 20);
    story.write(put(2), 200);
    story.ask(oldColour, page(COMPLETE));
    story.breaks(EXACT_HITS, () -> story.ask(oldColour, page(COMPLETE, put(2))));
  }

  @Test
  void aHitComesFromAMissingShard() {
    story.breaks(HONEST_COVERAGE, () -> story.ask(MATCH, page(WITHOUT_SHARD_0, put(1))));
  }

  @Test
  void aPartialAnswerWasForbidden() {
    var strict = new Search(Shape.MATCH, 0, 1, ANY_COLOUR, 20, 250, true, 0);
    story.breaks(HONEST_COVERAGE, () -> story.ask(strict, page(WITHOUT_SHARD_0)));
  }

  static Stream<Coverage> contradictions() {
    return Stream.of(
        new Coverage(false, true, "0", "1", 2, 1, 1),
        new Coverage(true, false, "0", "1", 2, 1, 1),
        new Coverage(false, false, "0", "", 2, 1, 0),
        new Coverage(true, true, "0-1", "1", 2, 2, 1),
        new Coverage(true, true, "0", "1", 2, 2, 1),
        new Coverage(true, true, "0", "1", 2, 1, 0),
        new Coverage(false, false, "0-1", "", 3, 2, 0));
  }

  @ParameterizedTest
  @MethodSource("contradictions")
  void coverageContradictsItself(Coverage coverage) {
    story.breaks(HONEST_COVERAGE, () -> story.ask(MATCH, page(coverage, put(1))));
  }

  @Test
  void aCountIncludesADeletedDocument() {
    count(1);
    story.write(delete(2), 200);
    story.breaks(COUNTS_AND_FACETS, () -> count(1));
  }

  @Test
  void aCountLacksADocument() {
    story.breaks(COUNTS_AND_FACETS, () -> count(0));
  }

  @Test
  void aFacetShowsAnOlderVersion() {
    story.write(put(2), 200);
    facet(2);
    story.breaks(COUNTS_AND_FACETS, () -> facet(1));
  }

  @Test
  void aSnippetIsOfAnOlderVersion() {
    story.write(put(2), 200);
    snippet(2);
    story.breaks(SNIPPETS, () -> snippet(1));
  }

  @Test
  void aShardWithoutAMajorityAcknowledges() {
    long earlier = story.send(put(2));
    story.events.add(new Phase("outage", 0, List.of(), List.of(0)));
    story.answer(earlier, 200);
    story.write(put(3), 503);
    story.breaks(NO_MAJORITY_REFUSES, () -> story.write(put(4), 200));
  }

  @Test
  void anOutageTakesTheOtherShardsWithIt() {
    story.events.add(new Phase("outage", 0, List.of(), List.of(0)));
    story.ask(MATCH, page(new Coverage(true, true, "", "0-1", 2, 0, 2)));
    story.breaks(OTHERS_ANSWER, () -> story.events.add(Phase.of("healing")));
  }

  @Test
  void plannedWorkCostsAnAnswer() {
    var patient = new Search(Shape.MATCH, 0, Search.NARROW, ANY_COLOUR, 20, 1500, false, 0);
    Page nothing = page(new Coverage(true, true, "", "0-1", 2, 0, 2));
    story.events.add(new Phase("change", 0, List.of("n1"), List.of(), true));
    story.ask(patient, nothing);
    story.events.add(new Phase("change", 0, List.of(), List.of(), true));
    story.ask(MATCH, nothing);
    story.breaks(PLANNED_WORK, () -> story.ask(patient, nothing));
  }

  @Test
  void plannedWorkCostsATakedown() {
    story.events.add(new Phase("change", 0, List.of(), List.of(), true));
    story.breaks(PLANNED_WORK, () -> story.write(Story.takedown(2), 503));
  }

  private void count(long total) {
    var page = new Page(1, COMPLETE, total, true, List.of(), List.of());
    story.ask(search(Shape.COUNT, ANY_COLOUR, 0), page);
  }

  private void facet(long put) {
    var buckets = List.of(new Bucket(0, put, 1));
    var page = new Page(1, COMPLETE, 1, true, List.of(Story.hit(put(2))), buckets);
    story.ask(search(Shape.FACETS, ANY_COLOUR, 20), page);
  }

  private void snippet(long put) {
    var page = new Page(1, COMPLETE, 1, true, List.of(new Hit(0, 2, 0, 0, put)), List.of());
    story.ask(search(Shape.SNIPPETS, ANY_COLOUR, 20), page);
  }
}
