package quillstone.simulation.cluster;

import static quillstone.testkit.world.Delay.MICROS;
import static quillstone.testkit.world.Delay.MILLIS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.control.server.LedgerMachine;
import quillstone.control.state.Ledger;
import quillstone.model.cluster.NodeId;
import quillstone.testkit.world.Delay;
import quillstone.testkit.world.SimLoop;
import quillstone.testkit.world.World;

/**
 * The controllers' log as one correct register, which loses entries only when it is told to. It
 * shows what Raft shows: commits need a majority and take time, followers lag, proposals vanish,
 * and a deposed leader goes on believing that it leads.
 */
public final class Register {
  private static final long ELECTION_CHECK_NANOS = 100 * MILLIS;

  /** It has voters if it changes them. */
  private record Entry(Position position, byte[] bytes, @Nullable List<NodeId> voters) {
    void applyTo(Consensus.Machine machine) {
      if (voters != null) {
        machine.seat(voters);
      }
      machine.apply(position, bytes);
    }
  }

  private final World world;
  private final int founders;
  private final Predicate<NodeId> isConnected;
  private final List<Entry> log = new ArrayList<>();
  private final Map<NodeId, Voter> voters = new LinkedHashMap<>();
  private final Consumer<Ledger> onCommit;

  /** The controllers that have a log which was given up, and that log. */
  private final Map<NodeId, Register> leftBehind = new LinkedHashMap<>();

  private LedgerMachine truth = newMachine();
  private @Nullable Ledger ledger;
  private @Nullable Voter leader;

  /** Null while every controller is a voter. */
  private @Nullable List<NodeId> seated;

  private long term;
  private int outages;
  private Delay latency = Delay.between(200 * MICROS, 2 * MILLIS);

  Register(World world, int controllers, Predicate<NodeId> isConnected, Consumer<Ledger> onCommit) {
    this.onCommit = onCommit;
    this.world = world;
    this.founders = controllers;
    this.isConnected = isConnected;
    world.after(0, this::keepALeader);
  }

  /** The effect of every committed entry, or null before the cluster exists. */
  public @Nullable Ledger ledger() {
    return ledger;
  }

  /** Of a commit, and of each controller's hearing of it. */
  public void setLatency(Delay latency) {
    this.latency = latency;
  }

  /** Commits nothing until the returned action runs. */
  public Runnable suspend() {
    world.trace(() -> "the controllers' log stops");
    outages++;
    return () -> {
      world.trace(() -> "the controllers' log goes on");
      outages--;
    };
  }

  public long term() {
    return term;
  }

  public int length() {
    return log.size();
  }

  /**
   * Gives these controllers a log of their own from their next start, as it stands now. They never
   * learn of a later era, which is the worst that a node can meet.
   */
  public void leaveBehind(List<NodeId> controllers) {
    var lost = new Register(world, founders, isConnected, _ -> {});
    lost.log.addAll(log);
    log.forEach(entry -> entry.applyTo(lost.truth));
    lost.seated = seated;
    lost.term = term;
    controllers.forEach(node -> leftBehind.put(node, lost));
  }

  /** Goes on from so many entries, in the era that follows theirs. No controller may be running. */
  void acceptLoss(int kept) {
    log.subList(kept, log.size()).clear();
    truth = newMachine();
    log.forEach(entry -> entry.applyTo(truth));
    seated = truth.voters();
    term = Position.nextEra(log.getLast().position().term());
    leader = null;
    voters.clear();
  }

  private LedgerMachine newMachine() {
    return new LedgerMachine(step -> ledger = step.ledger());
  }

  /** Starts a new term, if a majority is there for it. */
  public void elect() {
    List<Voter> quorum = drawQuorum();
    if (!quorum.isEmpty()) {
      Voter elected = quorum.getFirst();
      leader = elected;
      term++;
      world.trace(() -> elected.node + " leads the controllers in term " + term);
      commit(new byte[0], null, quorum);
    }
  }

  /** The part of a controller that has just started. */
  Consensus join(NodeId node, SimLoop loop) {
    Register lost = leftBehind.get(node);
    if (lost != null) {
      return lost.join(node, loop);
    }
    var voter = new Voter(node, loop);
    voters.put(node, voter);
    return voter;
  }

  private void keepALeader() {
    if (leader == null || !leader.isPresent()) {
      elect();
    }
    world.after(term == 0 ? MILLIS : ELECTION_CHECK_NANOS, this::keepALeader);
  }

  private List<Voter> drawQuorum() {
    var present = new ArrayList<>(voters.values());
    present.removeIf(voter -> !voter.isPresent());
    Collections.shuffle(present, world.random());
    int majority = (seated == null ? founders : seated.size()) / 2 + 1;
    return outages > 0 || present.size() < majority ? List.of() : present.subList(0, majority);
  }

  private void offer(Voter proposer, long inTerm, byte[] bytes) {
    if (inTerm != term || !proposer.isPresent()) {
      return;
    }
    var quorum = new ArrayList<>(drawQuorum());
    if (quorum.isEmpty()) {
      world.after(10 * MILLIS, () -> offer(proposer, inTerm, bytes));
      return;
    }
    if (!quorum.contains(proposer)) {
      quorum.set(0, proposer);
    }
    commit(bytes, null, quorum);
  }

  /**
   * A majority of the new voters is enough, as when a new leader ends a step that another began.
   */
  private void offerVoters(Voter proposer, long inTerm, List<NodeId> from, List<NodeId> to) {
    List<NodeId> before = seated;
    if (inTerm != term || !proposer.isPresent() || (before != null && !before.equals(from))) {
      return;
    }
    if (!to.contains(proposer.node)) {
      elect();
      return;
    }
    seated = to;
    var quorum = new ArrayList<>(drawQuorum());
    if (quorum.isEmpty()) {
      seated = before;
      return;
    }
    if (!quorum.contains(proposer)) {
      quorum.set(0, proposer);
    }
    commit(new byte[0], to, quorum);
  }

  private void commit(byte[] bytes, @Nullable List<NodeId> newVoters, List<Voter> quorum) {
    var entry = new Entry(new Position(term, log.size()), bytes, newVoters);
    log.add(entry);
    Ledger before = ledger;
    entry.applyTo(truth);
    Ledger after = ledger;
    if (after != null && (before == null || !before.groups().equals(after.groups()))) {
      world.trace(() -> "committed " + after.groups());
      onCommit.accept(after);
    }
    quorum.forEach(Voter::hear);
    voters.values().forEach(Voter::catchUpLater);
  }

  private final class Voter implements Consensus {
    private final NodeId node;
    private final SimLoop loop;
    private @Nullable Machine machine;
    private Standing standing = Standing.UNSURE;
    private @Nullable NodeId knownLeader;
    private int applied;

    Voter(NodeId node, SimLoop loop) {
      this.node = node;
      this.loop = loop;
    }

    @Override
    public void start(Machine fed) {
      machine = fed;
      if (!log.isEmpty() && world.random().nextBoolean()) {
        fed.restore(truth.snapshot());
        applied = log.size();
      }
      catchUpLater();
    }

    @Override
    public void propose(byte[] entry) {
      if (standing.rank() == Standing.Rank.LEADER) {
        long inTerm = standing.term();
        world.after(latency.nanos(world.random()), () -> offer(this, inTerm, entry));
      }
    }

    @Override
    public void changeVoters(List<NodeId> from, List<NodeId> to) {
      long inTerm = standing.term();
      world.after(latency.nanos(world.random()), () -> offerVoters(this, inTerm, from, to));
    }

    @Override
    public Standing standing() {
      return standing;
    }

    @Override
    public byte @Nullable [] entryAt(long index) {
      Entry entry = log.get((int) index);
      return entry.voters == null ? entry.bytes : null;
    }

    @Override
    public @Nullable NodeId leader() {
      return knownLeader;
    }

    /**
     * Raft's messages arrive on the controller's loop, so a controller is absent while it stands.
     */
    boolean isPresent() {
      return machine != null
          && loop.isRunning()
          && isConnected.test(node)
          && (seated == null || seated.contains(node));
    }

    void hear() {
      var rank = equals(leader) ? Standing.Rank.LEADER : Standing.Rank.FOLLOWER;
      standing = new Standing(rank, term, log.size() - 1);
      knownLeader = leader == null ? null : leader.node;
    }

    void catchUpLater() {
      int committed = log.size();
      loop.schedule(latency.nanos(world.random()), () -> catchUp(committed));
    }

    private void catchUp(int committed) {
      if (machine == null || !isPresent()) {
        loop.schedule(ELECTION_CHECK_NANOS, () -> catchUp(committed));
        return;
      }
      hear();
      for (; applied < committed; applied++) {
        log.get(applied).applyTo(machine);
      }
    }
  }
}
