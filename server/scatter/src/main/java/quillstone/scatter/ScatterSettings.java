package quillstone.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quillstone.model.runtime.Beat;

/**
 * The settings of the query path. None affects what an answer may contain.
 *
 * <p>Relays are off until some nodes are given that role, since they need machines of their own and
 * add a hop. They spare the coordinators' networks: 300 one-core machines were full at 14,500
 * queries a second with 16 relays, and at 12,400 without. Add them when {@link #relaysFor} asks for
 * any, or coordinators' networks are full. See journal/real-machines.md.
 *
 * <p>Below {@code pilotLeaves} the pilot is off while there is no beat. Its floor saves a leaf a
 * fifth to a half of a ranking, but it costs a round, which is most of an idle cluster's time.
 * Lower the setting only to try the pilot on a small cluster. See journal/pilot.md.
 *
 * @param tickNanos the time between a busy node's messages to one copyset, or {@link #AUTOMATIC}
 * @param cellLeaves the most data nodes that one relay should send a query to
 * @param pilotLeaves a query that reaches this many data nodes guesses a floor even without a beat
 * @param beat on which this node takes its clients' requests
 * @param censusDocuments a collection needs so many for a table of its words
 */
public record ScatterSettings(
    long tickNanos, int cellLeaves, int pilotLeaves, Beat beat, long censusDocuments) {
  /** A tick that grows with the cluster, from 1 to 20 ms. */
  public static final long AUTOMATIC = 0;

  /** A hundred peers at 100 ticks a second are about all the messages that one machine takes. */
  public static final ScatterSettings DEFAULT = new ScatterSettings(AUTOMATIC, 100, 16);

  /** Three or four are barely enough at 25,000 queries a second, and one may be away. */
  private static final int RELAYS_PER_CELL = 5;

  /** Such a cell's relays were a third busy at 12,000 queries a second. */
  private static final int ADVISED_CELL_LEAVES = 32;

  /** A smaller collection changes too quickly for its size, and its surveys are cheap. */
  private static final long CENSUS_DOCUMENTS = 50_000;

  private static final long MAX_TICK_NANOS = MILLISECONDS.toNanos(50);

  public ScatterSettings {
    if (tickNanos < 0 || tickNanos > MAX_TICK_NANOS) {
      throw new IllegalArgumentException("a tick must be from 0 to 50 ms");
    }
    if (cellLeaves < 1) {
      throw new IllegalArgumentException("a cell needs at least 1 data node");
    }
    if (pilotLeaves < 1) {
      throw new IllegalArgumentException("a pilot needs at least 1 data node");
    }
  }

  public ScatterSettings(long tickNanos, int cellLeaves, int pilotLeaves) {
    this(tickNanos, cellLeaves, pilotLeaves, Beat.NONE);
  }

  public ScatterSettings(long tickNanos, int cellLeaves, int pilotLeaves, Beat beat) {
    this(tickNanos, cellLeaves, pilotLeaves, beat, CENSUS_DOCUMENTS);
  }

  public ScatterSettings withBeat(Beat beat) {
    return new ScatterSettings(tickNanos, cellLeaves, pilotLeaves, beat, censusDocuments);
  }

  public ScatterSettings withCensusFrom(long documents) {
    return new ScatterSettings(tickNanos, cellLeaves, pilotLeaves, beat, documents);
  }

  /** The relays that so many data nodes need: none while they are one cell. */
  public int relaysFor(int dataNodes) {
    int leaves = Math.ceilDiv(dataNodes, 3);
    return cells(leaves) > 1 ? RELAYS_PER_CELL * Math.ceilDiv(leaves, ADVISED_CELL_LEAVES) : 0;
  }

  /** The cells of a cluster in which a query reaches this many data nodes. */
  public int cells(int leaves) {
    return Math.ceilDiv(leaves, cellLeaves);
  }
}
