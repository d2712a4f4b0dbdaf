package quillstone.control.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Memory;
import quillstone.control.log.Position;
import quillstone.control.log.Prospect;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;

/**
 * Keeps a controller whose disk may be old from breaking a promise that it has forgotten.
 *
 * <p>Whatever it voted for or acknowledged, another controller knows of too. So it asks the others
 * where their terms and logs stand, adds what the nodes remember, and takes the highest as its
 * {@link Floor}. Until then it takes part in nothing. From then on it votes only for a log that
 * reaches the floor. Once its own log does, it is <em>admitted</em>, and counts in reads.
 *
 * <p>The others are those of the best log that it has heard of, which need not be those of its own.
 * It needs a majority of them without itself. The first entry that this log lacks was committed by
 * the same voters, or by one more or less, so one of those that answered would have it.
 *
 * <p>If too few others answer, it waits for as long as that lasts, or until an operator accepts the
 * loss. An old disk looks just like a whole one, and a silent controller may be the only one with
 * an entry that the two committed. For the same reason an answer binds even once its giver has
 * gone. Only one that has stopped cleanly needs less: see {@link Farewells}.
 *
 * <p>A controller that is only cut off sees just what one sees whose peers are lost. So it advises
 * and accepts a loss only with a majority at hand, of which none has a leader or hears the rest.
 * That withholds no remedy, since a minority could not go on in any case.
 *
 * <p>An accepted loss goes on from one {@link Basis}, and is bound to that log's voters. If it
 * could pass to others by itself, two sets might both go on.
 *
 * <p>A node that remembers a later era shows that an operator has had other controllers go on
 * without this log. Its admission then ends, however long it has served.
 *
 * <p>Owned by the controller's loop. Any thread may call {@link #floor}, {@link #admitted} and
 * {@link #othersHold}.
 */
public final class Readmission {
  /**
   * Where the controller's own log stands.
   *
   * @param cluster the one that the disk is known to belong to, or 0 if the disk counts as empty
   * @param voters by its last entries, in order of name, or none if it goes by the settings
   * @param votersIndex of the last entry that names them
   */
  public record Log(long cluster, long term, Position end, List<NodeId> voters, long votersIndex) {
    public Log(long cluster, long term, Position end, List<NodeId> voters) {
      this(cluster, term, end, voters, 0);
    }

    public Log(long cluster, long term, Position end) {
      this(cluster, term, end, List.of());
    }
  }

  /**
   * The lowest end that a controller has named since the restart, that log's voters, and its latest
   * answer.
   */
  private record Heard(
      Position end, List<NodeId> voters, ReadmissionMessage.Answer latest, long round) {}

  /** A log that the controllers could go on from: it is not empty, and its holder may lead. */
  private record Basis(Position end, List<NodeId> voters) {}

  private record Suspension(Floor floor, Position logEnd) {}

  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Time for live nodes to send a heartbeat. Their memory can expose a majority of old disks, which
   * nothing else can, and which the promises do not cover.
   */
  private static final int ROUNDS_FOR_NODES = 8;

  /** After this silence a log is no longer at hand. That matters only to the operator. */
  private static final int ROUNDS_OF_SILENCE = 40;

  private static final int MAX_CLUSTERS = 16;
  private static final Comparator<Basis> BY_END = Comparator.comparing(Basis::end);

  private final Loop loop;
  private final NodeId self;
  private final List<NodeId> configured;
  private final Network.Port<ReadmissionMessage> port;
  private final Map<NodeId, Heard> heard = new TreeMap<>();
  private final BooleanSupplier led;
  private final Farewells farewells;

  /** When each of the others last sent anything, even with its log closed. */
  private final Map<NodeId, Long> contactNanos = new HashMap<>();

  /**
   * Those that were absent when the operator accepted a loss here, and have been silent since. They
   * cannot come back without asking this controller, so nobody need wait for them. The override
   * restarts nodes, and a controller among those would otherwise need another, and so on for ever.
   */
  private final List<NodeId> writtenOff = new ArrayList<>();

  /** While the log is closed: the others that have lately named the cluster of theirs. */
  private final Map<NodeId, Long> holders = new ConcurrentHashMap<>();

  /** By cluster. */
  private final Map<Long, Position> remembered = new HashMap<>();

  /** By the best log that is known. */
  private volatile List<NodeId> voters;

  private List<NodeId> others;
  private List<NodeId> suggested = List.of();

  /** Any that has asked since the restart may be a voter that no log at hand knows of. */
  private final Set<NodeId> askers = new TreeSet<>();

  private Supplier<@Nullable Log> log = () -> null;
  private long nonce;
  private long round;
  private long asks;
  private long othersCluster;
  private long othersTerm;

  /** Null unless a loss has been accepted in this life. */
  private @Nullable Basis accepted;

  /** Null unless the log is being opened with other voters. */
  private @Nullable Suspension suspended;

  private @Nullable Floor promised;

  /** What the last life had promised when it stopped, if its keeper has told this one. */
  private @Nullable Floor farewell;

  private @Nullable Parting parting;
  private Loop.@Nullable Timer timer;
  private volatile @Nullable Floor floor;
  private volatile boolean admitted;

  /** {@code led} tells whether this controller follows a leader or is one. */
  public Readmission(Loop loop, Network network, List<NodeId> controllers, BooleanSupplier led) {
    this.led = led;
    this.loop = loop;
    this.farewells = new Farewells(() -> loop.random().nextLong());
    this.self = network.self();
    this.configured = controllers.stream().sorted().toList();
    this.voters = configured;
    this.others = withoutSelf(configured);
    this.port = network.port(ReadmissionMessage.PROTOCOL);
    network.listen(ReadmissionMessage.PROTOCOL, loop, this::receive);
  }

  /**
   * Begins a new life, in which nothing that the log holds is taken on trust.
   *
   * @param ofClosedLog the most that was promised from a log that this very process has just
   *     closed, or null. If the log still reaches that when it opens, nobody need be asked
   */
  public void restart(@Nullable Floor ofClosedLog) {
    Floor before = floor;
    promised =
        admitted && before != null && ofClosedLog != null
            ? new Floor(
                Math.max(before.term(), ofClosedLog.term()), before.end().max(ofClosedLog.end()))
            : null;
    log = () -> null;
    floor = null;
    admitted = false;
    accepted = null;
    suspended = null;
    farewell = null;
    heard.clear();
    askers.clear();
    holders.clear();
    if (promised == null) {
      writtenOff.clear();
    }
    nonce = loop.random().nextLong();
    if (timer != null) {
      timer.cancel();
    }
    ask();
  }

  /**
   * As {@link #restart}, for a log that has closed only to open with other voters. What was heard,
   * and an accepted loss, still hold if the log comes back whole.
   */
  public void reopen(Floor ofClosedLog) {
    Floor before = floor;
    if (admitted || before == null) {
      restart(ofClosedLog);
      return;
    }
    var kept = new Floor(Math.max(before.term(), ofClosedLog.term()), before.end());
    suspended = new Suspension(kept, ofClosedLog.end());
    log = () -> null;
    floor = null;
  }

  /**
   * Ends the last life of this process, whose log has closed for good.
   *
   * @param ofClosedLog as for {@link #restart}
   * @param last that log's voters
   * @param done runs once another controller keeps what was promised, or at once if none can
   */
  public void part(Floor ofClosedLog, List<NodeId> last, Runnable done) {
    goBy(last);
    restart(ofClosedLog);
    if (promised != null && Farewells.arePossibleAmong(last, self, self)) {
      parting = new Parting(self, last, promised, port, done);
    } else {
      done.run();
    }
  }

  /** The supplier gives null once the log has closed. */
  public void opened(Supplier<@Nullable Log> opened) {
    Log own = opened.get();
    if (suspended != null) {
      if (own != null && own.end().reaches(suspended.logEnd)) {
        floor = suspended.floor;
      } else {
        restart(null);
      }
    }
    suspended = null;
    log = opened;
    if (promised != null && own != null && own.end().reaches(promised.end())) {
      floor = promised;
      admitted = true;
    }
    promised = null;
    reconsider();
  }

  /**
   * Whether this controller could do without a log that it cannot open: enough others have theirs
   * open just now that every committed entry is on one of them.
   *
   * @param cluster that of its own disk, or 0
   */
  public boolean othersHold(long cluster) {
    return voters.stream()
            .map(holders::get)
            .filter(of -> of != null && Memory.areOfOneCluster(cluster, of))
            .count()
        >= majority();
  }

  /** Null while this controller must take part in nothing. */
  public @Nullable Floor floor() {
    return floor;
  }

  public boolean admitted() {
    return admitted;
  }

  /** By the best log that is known. Any thread may call it. */
  public List<NodeId> voters() {
    return voters;
  }

  /** Asks these too. */
  public void suggest(List<NodeId> controllers) {
    suggested = controllers;
  }

  public void witness(NodeId node, Memory memory) {
    if (others.contains(node)) {
      contactNanos.put(node, loop.nanos());
    }
    if (admitted && isOfLaterEra(memory)) {
      standDown();
    }
    if (!admitted && memory.cluster() != 0 && remembered.size() < MAX_CLUSTERS) {
      remembered.merge(memory.cluster(), memory.position(), Position::max);
    }
  }

  private boolean isOfLaterEra(Memory memory) {
    Floor known = floor;
    long era = memory.position().era();
    Log own = known == null || era <= Position.eraOf(known.term()) ? null : log.get();
    return own != null && own.cluster() == memory.cluster() && era > Position.eraOf(own.term());
  }

  /**
   * Asks again, as after a start. The log stays open, and the floor rises to what is remembered.
   */
  private void standDown() {
    admitted = false;
    accepted = null;
    heard.clear();
    nonce = loop.random().nextLong();
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(0, this::ask);
  }

  /** Goes on from the best log among those that answer, in a new era. It needs one such log. */
  public void acceptLoss(long clockMillis) {
    Log own = log.get();
    if (own == null || admitted || isGoingOn(own) || !isStranded(own) || doubtOfLoss() != null) {
      return;
    }
    Basis best = basesAtHand(own).max(BY_END).orElseThrow();
    if (!best.end.reaches(own.end())) {
      // It cannot lead with this log, which the next leader will have it set aside.
      return;
    }
    accepted = best;
    others.stream().filter(other -> !isAtHand(heard.get(other))).forEach(writtenOff::add);
    long term = Math.max(Math.max(othersTerm, termOf(own)), rememberedEnd(own).term());
    floor = new Floor(Position.nextEra(term, clockMillis), best.end);
    reconsider();
  }

  public boolean hasAcceptedLoss() {
    return accepted != null;
  }

  /** Whether a loss has been accepted, and a log of the same voters is still at hand. */
  private boolean isGoingOn(Log own) {
    return basesOfAcceptedVoters(own).findAny().isPresent();
  }

  private Stream<Basis> basesOfAcceptedVoters(Log own) {
    return basesAtHand(own).filter(it -> accepted != null && it.voters.equals(accepted.voters));
  }

  private long termOf(Log own) {
    Floor known = floor;
    return Math.max(own.term(), known == null ? 0 : known.term());
  }

  public Prospect prospect() {
    Log own = log.get();
    Floor known = floor;
    return own == null || known == null
        ? new Prospect(voters, own == null ? Position.START : own.end(), null)
        : new Prospect(admitted ? orConfigured(own.voters()) : voters, own.end(), known.end());
  }

  /** Checks whether the log has caught up. */
  public void reconsider() {
    Log own = admitted ? null : log.get();
    if (own == null) {
      return;
    }
    accepted = basesOfAcceptedVoters(own).max(BY_END).orElse(accepted);
    goBy(accepted != null ? accepted.voters : votersOfBestLog(own));
    Floor before = floor;
    if (before != null || hasHeardEnough(own)) {
      // Only terms from before the restart matter, so the first floor's term stands.
      long term = before != null ? before.term() : Math.max(othersTerm, own.term());
      Position end = accepted != null ? accepted.end : bestEnd(own).max(rememberedEnd(own));
      floor = new Floor(term, end);
      admitted = own.end().reaches(end);
    }
  }

  private List<NodeId> votersOfBestLog(Log own) {
    Position end = own.end();
    List<NodeId> best = orConfigured(own.voters());
    for (Heard answer : heard.values()) {
      if (!end.reaches(answer.end) && !answer.voters.isEmpty()) {
        end = answer.end;
        best = answer.voters;
      }
    }
    return best;
  }

  private List<NodeId> orConfigured(List<NodeId> ofLog) {
    return ofLog.isEmpty() ? configured : ofLog;
  }

  private void goBy(List<NodeId> latest) {
    if (!latest.equals(voters)) {
      voters = latest;
      others = withoutSelf(latest);
    }
  }

  private List<NodeId> withoutSelf(Collection<NodeId> nodes) {
    return nodes.stream().filter(node -> !node.equals(self)).toList();
  }

  public List<String> waits() {
    Log own = log.get();
    if (admitted) {
      return List.of();
    }
    return List.of("controller " + self + (own == null ? " is opening its log" : whyWaiting(own)));
  }

  private String whyWaiting(Log own) {
    Position atHand = bestEndAtHand(own);
    List<NodeId> awaited = awaited(atHand);
    Position needed = awaited.isEmpty() ? rememberedEnd(own).max(bestEnd(own)) : rememberedEnd(own);
    if (atHand.equals(Position.START) && !atHand.reaches(needed)) {
      return describeLack(needed) + ": restore the folder of one of them";
    }
    if (atHand.equals(Position.START) && !awaited.isEmpty()) {
      return " waits to hear from " + awaited;
    }
    if (isGoingOn(own) || !isStranded(own) || (awaited.isEmpty() && majorityWorks())) {
      return describeCatchingUp();
    }
    String doubt = doubtOfLoss();
    String silence =
        " %s, and does not vote until it hears from %s"
            .formatted(
                isEmpty(own) ? "has an empty disk" : "cannot tell whether its disk is old",
                awaited);
    if (doubt != null) {
      return (awaited.isEmpty() ? describeLack(needed) : silence) + ": " + doubt;
    }
    return atHand.reaches(needed)
        ? silence
            + ": start them. If one is lost for good, replace it with an empty folder, or run `override accept-loss`"
        : describeLack(needed) + ": bring back one that has it, or run `override accept-loss`";
  }

  private String describeCatchingUp() {
    Floor known = floor;
    List<NodeId> holders =
        others.stream()
            .filter(other -> known != null && holds(heard.get(other), known.end()))
            .toList();
    return holders.isEmpty()
            || majorityWorks()
            || holders.stream().map(heard::get).anyMatch(answer -> answer.latest.admitted())
        ? " is catching up"
        : " waits for %s, which has the best log but does not vote: start all of %s and mend their links, or else run `override accept-loss`"
            .formatted(holders, voters);
  }

  private boolean holds(@Nullable Heard answer, Position end) {
    return answer != null && isAtHand(answer) && answer.end.reaches(end);
  }

  private static String describeLack(Position needed) {
    return " does not vote: nodes remember %s, which no controller that answers it has"
        .formatted(needed);
  }

  /** Whether there is a log to go on from, and something that the logs at hand cannot give. */
  private boolean isStranded(Log own) {
    Position atHand = bestEndAtHand(own);
    return !atHand.equals(Position.START)
        && !(atHand.reaches(rememberedEnd(own).max(bestEnd(own))) && awaited(atHand).isEmpty());
  }

  /**
   * Why what this controller waits for may not be lost at all, and what to do. Null if it may be.
   */
  private @Nullable String doubtOfLoss() {
    var up = new TreeSet<>(inContact());
    answersAtHand().forEach(answer -> up.addAll(answer.hears()));
    up.removeIf(node -> node.equals(self) || isAtHand(heard.get(node)));
    if (!up.isEmpty()) {
      return up + " can be heard, and must answer it: mend the link or the disk";
    }
    if (majorityWorks()) {
      return "the other controllers work, so mend its links to them";
    }
    if (answersAtHand().size() + 1 < majority()) {
      return "it reaches no majority of the controllers, so start them or mend its links to them. If one is lost for good, replace it with an empty folder";
    }
    return round > ROUNDS_FOR_NODES ? null : "it has only just started";
  }

  private boolean majorityWorks() {
    List<ReadmissionMessage.Answer> answers = answersAtHand();
    return answers.stream().anyMatch(ReadmissionMessage.Answer::led)
        || answers.stream().filter(ReadmissionMessage.Answer::admitted).count() >= majority();
  }

  private int majority() {
    return voters.size() / 2 + 1;
  }

  private List<ReadmissionMessage.Answer> answersAtHand() {
    return answersOfOthers().filter(this::isAtHand).map(Heard::latest).toList();
  }

  private Stream<Heard> answersOfOthers() {
    return others.stream().flatMap(other -> Stream.ofNullable(heard.get(other)));
  }

  private List<NodeId> inContact() {
    long sinceNanos = loop.nanos() - ROUNDS_OF_SILENCE * ROUND_NANOS;
    return others.stream()
        .filter(other -> contactNanos.getOrDefault(other, sinceNanos) - sinceNanos > 0)
        .toList();
  }

  private List<NodeId> awaited(Position atHand) {
    return others.stream().filter(other -> isAwaited(other, atHand)).toList();
  }

  /** Whether its answer is still needed, or entries that it had and no log at hand has. */
  private boolean isAwaited(NodeId other, Position atHand) {
    Heard answer = heard.get(other);
    return answer == null ? floor == null : !atHand.reaches(answer.end);
  }

  private void ask() {
    // No answer is noted while the log is closed, so none may grow stale then.
    round += suspended == null ? 1 : 0;
    if (++asks % ROUNDS_OF_SILENCE == 0) {
      holders.clear();
    }
    reconsider();
    if (!admitted) {
      Log own = log.get();
      boolean isSpare = floor != null && own != null && !voters.contains(self);
      // A retired controller's log is the best again if the others' are lost, so it keeps in touch.
      boolean isRetired = own != null && own.voters().contains(self);
      if (!isSpare || (isRetired && asks % (ROUNDS_OF_SILENCE / 4) == 0)) {
        var asked = new LinkedHashSet<>(others);
        asked.addAll(suggested);
        asked.addAll(askers);
        answersAtHand().forEach(answer -> asked.addAll(answer.hears()));
        withoutSelf(asked).forEach(node -> port.send(node, new ReadmissionMessage.Question(nonce)));
      }
      timer = loop.schedule(ROUND_NANOS, this::ask);
    }
  }

  private void receive(NodeId from, ReadmissionMessage message) {
    Log own = log.get();
    contactNanos.put(from, loop.nanos());
    if (own == null) {
      if (message instanceof ReadmissionMessage.Answer answer && answer.nonce() == nonce) {
        if (parting != null) {
          parting.heard(from, answer);
        }
        holders.compute(from, (_, _) -> answer.cluster() == 0 ? null : answer.cluster());
        goBy(answer.led() && !answer.voters().isEmpty() ? answer.voters() : voters);
      }
      return;
    }
    writtenOff.remove(from);
    switch (message) {
      case ReadmissionMessage.Question(long asked) -> {
        askers.add(from);
        if (admitted && !own.voters().isEmpty()) {
          goBy(own.voters());
        }
        Farewells.Word word = farewells.answer(from, asked, own);
        port.send(
            from,
            new ReadmissionMessage.Answer(
                asked,
                own.cluster(),
                termOf(own),
                own.end(),
                admitted,
                List.copyOf(writtenOff),
                inContact(),
                led.getAsBoolean(),
                own.voters(),
                word.token(),
                word.farewell()));
      }
      case ReadmissionMessage.Farewell left -> {
        if (Farewells.arePossibleAmong(own.voters(), self, from)) {
          farewells.keep(from, left, own);
        }
      }
      case ReadmissionMessage.Answer answer -> {
        if (answer.nonce() == nonce && Memory.areOfOneCluster(own.cluster(), answer.cluster())) {
          note(from, answer);
        }
      }
    }
  }

  private void note(NodeId from, ReadmissionMessage.Answer answer) {
    // Any answer since the restart will do, and the lowest is the soonest reached.
    Heard earlier = heard.get(from);
    if (earlier != null && earlier.end.equals(Position.START) && !areFounders()) {
      // But only a founder can go by empty logs. A spare waits for an answer with more.
      earlier = null;
    }
    heard.put(
        from,
        earlier != null && answer.end().reaches(earlier.end)
            ? new Heard(earlier.end, earlier.voters, answer, round)
            : new Heard(answer.end(), answer.voters(), answer, round));
    othersTerm = Math.max(othersTerm, answer.term());
    if (answer.farewell() != null) {
      farewell = answer.farewell();
      othersTerm = Math.max(othersTerm, farewell.term());
    }
    othersCluster = answer.cluster() != 0 ? answer.cluster() : othersCluster;
    reconsider();
  }

  private boolean hasHeardEnough(Log own) {
    if (bestEnd(own).equals(Position.START) && !areFounders()) {
      return false;
    }
    if (farewell != null
        || answersOfOthers().filter(answer -> answer.latest.admitted()).count() >= majority()) {
      return true;
    }
    // The others may have old disks too, but one member of each such majority does not.
    return others.stream().allMatch(this::isAccountedFor) && round > ROUNDS_FOR_NODES;
  }

  /** With no log to go by, all must have been given the same controllers, this one among them. */
  private boolean areFounders() {
    return voters.contains(self)
        && answersOfOthers()
            .allMatch(answer -> answer.voters.isEmpty() || answer.voters.equals(voters));
  }

  private boolean isAccountedFor(NodeId other) {
    return heard.containsKey(other)
        || heard.values().stream().anyMatch(answer -> answer.latest.writtenOff().contains(other));
  }

  private boolean isAtHand(@Nullable Heard answer) {
    return answer != null && round - answer.round <= ROUNDS_OF_SILENCE;
  }

  private Position bestEnd(Log own) {
    return heard.values().stream().map(Heard::end).reduce(own.end(), Position::max);
  }

  private Position bestEndAtHand(Log own) {
    return basesAtHand(own).map(Basis::end).reduce(Position.START, Position::max);
  }

  /** A newcomer may have copied a log that does not name it yet, and cannot lead with that. */
  private Stream<Basis> basesAtHand(Log own) {
    var logs = new TreeMap<NodeId, Basis>();
    logs.put(self, new Basis(own.end(), orConfigured(own.voters())));
    heard.forEach(
        (holder, answer) -> {
          if (isAtHand(answer)) {
            logs.put(holder, new Basis(answer.end, orConfigured(answer.voters)));
          }
        });
    return logs.entrySet().stream()
        .filter(held -> held.getValue().voters.contains(held.getKey()))
        .map(Map.Entry::getValue)
        .filter(basis -> !basis.end.equals(Position.START));
  }

  private Position rememberedEnd(Log own) {
    long cluster = own.cluster() != 0 ? own.cluster() : othersCluster;
    Position end =
        cluster != 0
            ? remembered.getOrDefault(cluster, Position.START)
            : remembered.values().stream().reduce(Position.START, Position::max);
    if (farewell != null) {
      return end.max(farewell.end());
    }
    // A sole controller elects itself at each start, so its term says nothing of what it has lost.
    return others.isEmpty() && own.end().era() == end.era() && own.end().index() < end.index()
        ? end.max(new Position(own.end().term(), end.index()))
        : end;
  }

  private static boolean isEmpty(Log own) {
    return own.cluster() == 0 || own.end().equals(Position.START);
  }
}
