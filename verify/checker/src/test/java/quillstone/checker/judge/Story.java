package quillstone.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Header;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Read;
import quillstone.checker.history.Receipt;
import quillstone.checker.history.Result;
import quillstone.checker.history.Result.Coverage;
import quillstone.checker.history.Result.Hit;
import quillstone.checker.history.Result.Page;
import quillstone.checker.history.Search;
import quillstone.checker.history.Search.Shape;
import quillstone.checker.history.Write;
import quillstone.checker.history.Write.Kind;

/** Writes a history by hand. There are two shards, and a key is in the shard of its parity. */
final class Story {
  static final Coverage COMPLETE = new Coverage(false, false, "0-1", "", 2, 2, 0);
  static final Coverage WITHOUT_SHARD_0 = new Coverage(true, true, "1", "0", 2, 1, 1);
  static final Search MATCH = search(Shape.MATCH, Search.ANY_COLOUR, 20);

  final List<Event> events =
      new ArrayList<>(List.of(new Header(Header.FORMAT, "q", 64, 2, 1, /* local= */ true)));

  static Write put(long number) {
    return put(number, 0);
  }

  static Write put(long number, long external) {
    return new Write(number, Kind.PUT, 0, external);
  }

  static Write delete(long number) {
    return new Write(number, Kind.DELETE, 0, 0);
  }

  static Write takedown(long number) {
    return new Write(number, Kind.TAKEDOWN, 0, 0);
  }

  static Hit hit(Write put) {
    return new Hit(put.key(), put.number(), put.key() % 2, put.external(), 0);
  }

  static Search search(Shape shape, int colour, int size) {
    return new Search(shape, 0, Search.NARROW, colour, size, 250, false, 0);
  }

  static Page page(Coverage coverage, Write... puts) {
    return new Page(1, coverage, 0, false, Arrays.stream(puts).map(Story::hit).toList(), List.of());
  }

  long send(Write... writes) {
    events.add(new Event.Writing(events.size(), "n1", List.of(writes)));
    return events.size() - 1L;
  }

  void answer(long id, Integer... statuses) {
    events.add(new Event.Written(id, 1, List.of(statuses)));
  }

  void write(Write write, int status) {
    answer(send(write), status);
  }

  long beginGet() {
    events.add(new Event.Getting(events.size(), "n1", List.of(0)));
    return events.size() - 1L;
  }

  void endGet(long id, Write shown) {
    events.add(new Event.Got(id, 1, List.of(new Read(200, shown.number(), shown.external()))));
  }

  void get(Write shown) {
    endGet(beginGet(), shown);
  }

  void getNothing() {
    events.add(new Event.Got(beginGet(), 1, List.of(Read.nothing(404))));
  }

  void list(boolean whole, Receipt... receipts) {
    long id = events.size();
    events.add(new Event.Listing(id, "n1"));
    events.add(new Event.Listed(id, 1, List.of(receipts), whole));
  }

  long beginSearch(Search search) {
    events.add(new Event.Searching(events.size(), "n1", List.of(search)));
    return events.size() - 1L;
  }

  void endSearch(long id, Page page) {
    events.add(new Event.Searched(id, 1, List.of(new Result(200, page))));
  }

  void ask(Search search, Page page) {
    endSearch(beginSearch(search), page);
  }

  void find(Write... puts) {
    ask(MATCH, page(COMPLETE, puts));
  }

  /** Asserts that all is allowed so far, and that the last step breaks this promise alone. */
  void breaks(Promise promise, Runnable lastStep) {
    assertThat(broken()).isEmpty();
    lastStep.run();
    assertThat(broken()).containsExactly(promise);
  }

  private Set<Promise> broken() {
    var judge = new Judge(_ -> {});
    events.forEach(judge);
    return judge.violations().keySet();
  }
}
