package quillstone.control;

import static quillstone.testkit.world.Delay.MILLIS;

import quillstone.control.log.Consensus;
import quillstone.control.log.Position;
import quillstone.control.log.Standing;
import quillstone.model.runtime.Loop;

/** The log of a lone controller, whose fsync takes a millisecond. */
final class SoloLog implements Consensus {
  private final Loop loop;
  private Machine machine;
  private byte[] empty;
  private int lossesAccepted;
  private long term = 1;
  private long committed = -1;
  private long unapplied;

  SoloLog(Loop loop) {
    this.loop = loop;
  }

  long entries() {
    return committed + 1;
  }

  /** Leads in a new era, of which nothing has been applied yet. */
  void enterNextEra() {
    term = Position.nextEra(term);
  }

  /** Says that so many more entries are committed, which have yet to be applied. */
  void setUnapplied(long entries) {
    unapplied = entries;
  }

  void reloadFromSnapshot() {
    loop.execute(
        () -> {
          byte[] snapshot = machine.snapshot();
          machine.restore(empty);
          machine.restore(snapshot);
        });
  }

  byte[] snapshot() {
    return machine.snapshot();
  }

  /** Loads what another process has stored. */
  void restore(byte[] snapshot, long entries) {
    committed = entries - 1;
    loop.execute(() -> machine.restore(snapshot));
  }

  int lossesAccepted() {
    return lossesAccepted;
  }

  @Override
  public boolean acceptLoss(long clockMillis) {
    lossesAccepted++;
    return true;
  }

  @Override
  public void start(Machine fed) {
    machine = fed;
    empty = fed.snapshot();
    propose(new byte[0]);
  }

  @Override
  public void propose(byte[] entry) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new AssertionError("an entry of " + entry.length + " bytes");
    }
    loop.schedule(MILLIS, () -> machine.apply(new Position(term, ++committed), entry));
  }

  @Override
  public Standing standing() {
    return new Standing(
        committed < 0 ? Standing.Rank.FOLLOWER : Standing.Rank.LEADER, term, committed + unapplied);
  }
}
