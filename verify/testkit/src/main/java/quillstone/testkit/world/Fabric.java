package quillstone.testkit.world;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Protocol;

/**
 * The network between all machines. Each message draws its own latency, so messages overtake each
 * other, and one sent to an earlier process can reach a later one. Rules judge a message when it is
 * sent.
 */
public final class Fabric {
  /** A message on its way. */
  public record Envelope(NodeId from, NodeId to, Protocol<?> protocol, Object message) {
    @Override
    public String toString() {
      return from + " > " + to + " " + message;
    }
  }

  /** A standing order about some messages. */
  public final class Rule {
    private final Predicate<Envelope> matches;
    private final boolean keeps;
    private final List<Envelope> kept = new ArrayList<>();
    private long count;

    private Rule(Predicate<Envelope> matches, boolean keeps) {
      this.matches = matches;
      this.keeps = keeps;
    }

    /** How many messages it has stopped. */
    public long count() {
      return count;
    }

    /** Ends the rule. Messages that it held go on their way. */
    public void lift() {
      rules.remove(this);
      kept.forEach(Fabric.this::carry);
      kept.clear();
    }

    private boolean stops(Envelope envelope) {
      if (!matches.test(envelope)) {
        return false;
      }
      count++;
      if (keeps) {
        kept.add(envelope);
      }
      world.trace(() -> (keeps ? "held " : "cut ") + envelope);
      return true;
    }
  }

  private final World world;
  private final RandomGenerator random;
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final List<Consumer<Envelope>> watchers = new CopyOnWriteArrayList<>();
  private Delay latency = Delay.between(100 * Delay.MICROS, 500 * Delay.MICROS);
  private Predicate<Envelope> expired = _ -> false;
  private UnaryOperator<Object> alteration = UnaryOperator.identity();
  private double lossShare;
  private double duplicateShare;
  private boolean throughCodecs;

  Fabric(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  /** One way. It is 0.1 to 0.5 ms at first. */
  public void setLatency(Delay latency) {
    this.latency = latency;
  }

  public void setLoss(double share) {
    lossShare = share;
  }

  public void setDuplication(double share) {
    duplicateShare = share;
  }

  /** Whether each message is encoded and decoded, as on a real wire. Slower, and off at first. */
  public void setThroughCodecs(boolean on) {
    throughCodecs = on;
  }

  /** Shows the watcher every message as it is sent, whatever then becomes of it. */
  public void watch(Consumer<Envelope> watcher) {
    watchers.add(watcher);
  }

  public Rule drop(Predicate<Envelope> matches) {
    return add(new Rule(matches, false));
  }

  /** Keeps matching messages back until the rule is lifted. */
  public Rule hold(Predicate<Envelope> matches) {
    return add(new Rule(matches, true));
  }

  /** Drops what one node sends to another, in that direction only. */
  public Rule cut(NodeId from, NodeId to) {
    return drop(envelope -> envelope.from().equals(from) && envelope.to().equals(to));
  }

  /** Drops everything between the node and all others. */
  public Rule isolate(NodeId node) {
    return drop(envelope -> envelope.from().equals(node) != envelope.to().equals(node));
  }

  /** Drops one kind of traffic on its way to the node. */
  public Rule starve(NodeId to, Protocol.Traffic traffic) {
    return drop(envelope -> envelope.protocol().traffic() == traffic && envelope.to().equals(to));
  }

  /** Names the messages that can no longer arrive, though they are held or carried again. */
  public void setExpired(Predicate<Envelope> expired) {
    this.expired = expired;
  }

  /** Has every message replaced as it is sent, by itself or by another of its protocol. */
  public void setAlteration(UnaryOperator<Object> alteration) {
    this.alteration = alteration;
  }

  /** Lifts every rule, and ends alteration, loss and duplication. */
  public void heal() {
    alteration = UnaryOperator.identity();
    lossShare = 0;
    duplicateShare = 0;
    rules.forEach(Rule::lift);
  }

  /** Delivers the message past every rule, perhaps once more. */
  public void carry(Envelope envelope) {
    world.after(latency.nanos(random), () -> arrive(envelope));
  }

  <M> void send(NodeId from, NodeId to, Protocol<M> protocol, M message) {
    M sent = throughCodecs ? protocol.codec().decode(protocol.codec().encode(message)) : message;
    var envelope = new Envelope(from, to, protocol, alteration.apply(sent));
    for (Consumer<Envelope> watcher : watchers) {
      watcher.accept(envelope);
    }
    for (Rule rule : rules) {
      if (rule.stops(envelope)) {
        return;
      }
    }
    if (happens(lossShare)) {
      world.trace(() -> "lost " + envelope);
      return;
    }
    carry(envelope);
    if (happens(duplicateShare)) {
      carry(envelope);
    }
  }

  private Rule add(Rule rule) {
    rules.add(rule);
    return rule;
  }

  private boolean happens(double share) {
    return share > 0 && random.nextDouble() < share;
  }

  private void arrive(Envelope envelope) {
    Machine machine = world.machine(envelope.to());
    if (machine.isUp() && !expired.test(envelope)) {
      world.trace(envelope::toString);
      machine.boot().deliver(envelope);
    } else {
      world.trace(() -> "unheard " + envelope);
    }
  }
}
