package quillstone.checker.judge;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import quillstone.checker.history.Event;
import quillstone.checker.history.Event.Answer;
import quillstone.checker.history.Event.Breach;
import quillstone.checker.history.Event.Garbled;
import quillstone.checker.history.Event.Getting;
import quillstone.checker.history.Event.Got;
import quillstone.checker.history.Event.Header;
import quillstone.checker.history.Event.Listed;
import quillstone.checker.history.Event.Mistaken;
import quillstone.checker.history.Event.OnDisk;
import quillstone.checker.history.Event.Phase;
import quillstone.checker.history.Event.Request;
import quillstone.checker.history.Event.Searched;
import quillstone.checker.history.Event.Searching;
import quillstone.checker.history.Event.Stuck;
import quillstone.checker.history.Event.Writing;
import quillstone.checker.history.Event.Written;
import quillstone.checker.history.Promise;
import quillstone.checker.history.Read;
import quillstone.checker.history.Result;
import quillstone.checker.history.Search;
import quillstone.checker.history.Write;

/** Reads a history, live or from disk, and reports each broken promise. Owned by one thread. */
public final class Judge implements Consumer<Event> {
  private final Consumer<String> out;
  private final Violations violations;
  private final LinkedHashMap<Long, Open> open = new LinkedHashMap<>();
  private final Map<String, Service> serviceByPhase = new TreeMap<>();
  private final Map<String, Long> struckUntil = new TreeMap<>();
  private final LineageCheck lineages;
  private final AliasCheck aliases;
  private final Receipts receipts = new Receipts();
  private final BadInput badInput = new BadInput();
  private final Map<Integer, Long> writesByStatus = new TreeMap<>();
  private final Map<Integer, Long> searchesByStatus = new TreeMap<>();
  private final Map<Integer, Long> raceStepsByStatus = new TreeMap<>();
  private Register[] registers = new Register[0];
  private int shards;
  private boolean local;
  private Stretch stretch;
  private long now;
  private long searches;
  private long hits;
  private long gets;
  private long wholeLists;
  private long races;
  private long writes;
  private long writesWithoutMajority;

  /** One occurrence of a phase. */
  private record Stretch(Phase phase, Outage outage, Service service) {}

  private record Open(Request request, long start, Stretch stretch, List<Attempt> attempts) {}

  public Judge(Consumer<String> out) {
    this.out = out;
    violations = new Violations(out);
    lineages = new LineageCheck(violations);
    aliases = new AliasCheck(violations);
    stretch = stretchOf(Phase.of("start"));
  }

  @Override
  public void accept(Event event) {
    now++;
    switch (event) {
      case Header header -> begin(header);
      case Request request -> sent(request);
      case Answer answer -> answered(Objects.requireNonNull(open.remove(answer.id())), answer);
      case Phase phase -> enter(phase);
      case OnDisk(String file, List<Integer> keys) -> {
        violations.about(this::where);
        receipts.foundOnDisk(file, keys, registers);
      }
      case Mistaken mistaken -> {
        violations.about(this::where);
        badInput.judge(mistaken, violations);
      }
      case Event.Raced race -> raced(race);
      case Event.IndicesChanged changed -> {
        violations.about(this::where);
        lineages.judge(changed);
      }
      case Event.Reindexed reindexed -> {
        violations.about(this::where);
        aliases.judge(reindexed);
      }
      case Garbled garbled -> report(Promise.WELL_FORMED, garbled);
      case Breach breach -> report(breach.promise(), breach);
      case Stuck stuck -> report(Promise.PROGRESS, stuck);
    }
  }

  private void begin(Header header) {
    if (header.format() != Header.FORMAT) {
      throw new IllegalArgumentException(
          "The history has format %d, and this checker reads %d."
              .formatted(header.format(), Header.FORMAT));
    }
    shards = header.shards();
    local = header.local();
    registers = new Register[header.keys()];
    for (int key = 0; key < registers.length; key++) {
      registers[key] = new Register(key, violations);
    }
  }

  private void report(Promise promise, Event event) {
    violations.about(this::where);
    violations.add(promise, event::toString);
  }

  private void raced(Event.Raced race) {
    races++;
    race.steps().forEach(step -> raceStepsByStatus.merge(step.status(), 1L, Long::sum));
    if (!RaceCheck.isLinearizable(race.steps())) {
      report(Promise.LINEARIZABLE_UPDATES, race);
    }
  }

  private void enter(Phase phase) {
    violations.about(this::where);
    stretch.outage().end();
    var began = Instant.ofEpochMilli(stretch.phase().epochMillis()).truncatedTo(ChronoUnit.SECONDS);
    if (stretch.phase().name().equals("start")) {
      out.accept(" ".repeat(began.toString().length() + 1) + Service.HEADING);
    } else {
      out.accept(began + " " + stretch.service().row(stretch.phase().name()));
    }
    stretch.phase().struck().forEach(via -> struckUntil.put(via, now));
    phase.struck().forEach(via -> struckUntil.put(via, Long.MAX_VALUE));
    stretch = stretchOf(phase);
  }

  private Stretch stretchOf(Phase phase) {
    return new Stretch(phase, new Outage(phase, shards, violations), new Service());
  }

  private void sent(Request request) {
    var attempts = new ArrayList<Attempt>(0);
    open.put(request.id(), new Open(request, now, stretch, attempts));
    if (request instanceof Writing writing) {
      long horizon = open.firstEntry().getValue().start();
      for (Write write : writing.writes()) {
        attempts.add(registers[write.key()].sent(write, now, horizon));
        receipts.sent(registers[write.key()], attempts.getLast());
      }
    }
  }

  private void answered(Open asked, Answer answer) {
    violations.about(() -> where(asked));
    if (hung(asked, answer)) {
      violations.add(Promise.NO_REQUEST_HANGS, () -> asked.request() + " got no answer");
    }
    switch (answer) {
      case Written written -> written(asked, written);
      case Got got -> got(asked, ((Getting) asked.request()).keys(), got.reads());
      case Listed listed -> {
        receipts.listed(listed, registers, asked.start());
        wholeLists += listed.whole() ? 1 : 0;
      }
      case Searched searched -> {
        List<Search> sent = ((Searching) asked.request()).searches();
        for (int i = 0; i < sent.size(); i++) {
          searched(asked, sent.get(i), searched.results().get(i), searched.micros());
        }
      }
    }
  }

  /**
   * Only a local run says which nodes were struck. A list is many requests, and may take longer.
   */
  private boolean hung(Open asked, Answer answer) {
    return local
        && answer.micros() >= MICROSECONDS.convert(Event.PATIENCE)
        && !(answer instanceof Listed)
        && struckUntil.getOrDefault(asked.request().via(), 0L) < asked.start();
  }

  private void written(Open asked, Written written) {
    for (int i = 0; i < asked.attempts().size(); i++) {
      Attempt attempt = asked.attempts().get(i);
      Register register = registers[attempt.write.key()];
      register.answered(attempt, written.statuses().get(i), now);
      writesByStatus.merge(attempt.status, 1L, Long::sum);
      writes += attempt.status > Event.NOT_SENT ? 1 : 0;
      if (asked.stretch().equals(stretch) && stretch.outage().written(register, attempt)) {
        writesWithoutMajority++;
      }
      tally(asked, service -> service.written(attempt, written.micros()));
      if (meetsPlannedWork(asked)) {
        new PlannedWorkCheck(violations).written(attempt);
      }
    }
  }

  private void got(Open asked, List<Integer> keys, List<Read> reads) {
    for (int i = 0; i < keys.size(); i++) {
      Register register = registers[keys.get(i)];
      Read read = reads.get(i);
      if (read.status() == 200) {
        register.got(read.write(), read.version(), asked.start(), now);
        gets++;
      } else if (read.status() == 404) {
        register.gotNothing(asked.start(), now);
        gets++;
      }
    }
  }

  private void searched(Open asked, Search search, Result result, long micros) {
    tally(asked, service -> service.searched(search, result, micros));
    if (meetsPlannedWork(asked)) {
      new PlannedWorkCheck(violations).searched(search, result);
    }
    searchesByStatus.merge(result.status(), 1L, Long::sum);
    Result.Page page = result.page();
    BitSet covered = new BitSet();
    if (page != null) {
      violations.about(() -> where(asked) + "\n  " + search + "\n  " + page);
      covered = CoverageCheck.check(page.coverage(), shards, search.strict(), violations);
      new SearchCheck(search, page, covered, asked.start(), now, key -> registers[key], violations)
          .run();
      searches++;
      hits += page.hits().size();
    }
    if (asked.stretch().equals(stretch)) {
      stretch.outage().searched(covered);
    }
  }

  /** No server answers while it is itself stopped, so struck coordinators count for safety only. */
  private void tally(Open asked, Consumer<Service> count) {
    Phase phase = asked.stretch().phase();
    if (isSpared(asked)) {
      count.accept(asked.stretch().service());
      count.accept(serviceByPhase.computeIfAbsent(phase.name(), _ -> new Service()));
    }
  }

  private boolean isSpared(Open asked) {
    String via = asked.request().via();
    return !asked.stretch().phase().struck().contains(via)
        && !stretch.phase().struck().contains(via);
  }

  private boolean meetsPlannedWork(Open asked) {
    return asked.stretch().phase().planned() && isSpared(asked);
  }

  private String where() {
    return "at %d, during '%s'".formatted(now, stretch.phase().name());
  }

  private String where(Open asked) {
    return "request %d through %s, sent at %d and answered %s"
        .formatted(asked.request().id(), asked.request().via(), asked.start(), where());
  }

  /** How often each promise has been broken. */
  public Map<Promise, Long> violations() {
    return violations.counts();
  }

  /** Prints the totals, and returns whether the history shows something and breaks nothing. */
  public boolean conclude() {
    out.accept("\n" + Service.HEADING);
    serviceByPhase.forEach((name, service) -> out.accept(service.row(name)));
    out.accept(
        "\nChecked %,d answers: %,d searches with %,d hits, %,d GETs, %,d writes (%,d to shards known to lack a majority)."
            .formatted(
                searches + gets + writes, searches, hits, gets, writes, writesWithoutMajority));
    out.accept("Checked %,d whole lists of takedowns.".formatted(wholeLists));
    out.accept(
        "Checked %,d races of conditional writes, by status %s."
            .formatted(races, raceStepsByStatus));
    out.accept(lineages.summary());
    out.accept(aliases.summary());
    out.accept(badInput.summary());
    out.accept(
        "By status (0: no reply, 1: not sent), searches %s and writes %s."
            .formatted(searchesByStatus, writesByStatus));
    if (!violations().isEmpty()) {
      out.accept("FAILED: " + violations());
      return false;
    }
    boolean showsSomething = hits > 0 && gets > 0 && writes > 0;
    out.accept(showsSomething ? "PASSED: no promise was broken." : "FAILED: too few answers.");
    return showsSomething;
  }
}
