package quillstone.model.document;

/**
 * Orders the changes of one id. A takedown is above everything else.
 *
 * @param external the caller's own version number, or 0 if none was ever given
 */
public record Version(boolean takenDown, long external, Stamp stamp)
    implements Comparable<Version> {
  /** The version of an id that was never written. */
  public static final Version NONE = new Version(false, 0, new Stamp(0, 0, 0));

  @Override
  public int compareTo(Version other) {
    if (takenDown != other.takenDown) {
      return Boolean.compare(takenDown, other.takenDown);
    }
    return external != other.external
        ? Long.compare(external, other.external)
        : stamp.compareTo(other.stamp);
  }

  /** Whether a restore wrote it, as a backup's put or deletion record. */
  public boolean isRestored() {
    return !takenDown && stamp.view() == 0 && !equals(NONE);
  }

  public boolean isAbove(Version other) {
    return compareTo(other) > 0;
  }

  /**
   * Whether its writer named no number, and took over the one that it read while an override had
   * left out a copy, which may have a higher one.
   */
  public boolean isProvisional() {
    return !takenDown && stamp.isProvisional();
  }

  /**
   * Whether this is the later write, and is below the other only because it could not read the
   * other's external number. That is from before an override, and so from an earlier view, or has
   * passed to another provisional version since.
   */
  public boolean outlasts(Version other) {
    return isProvisional()
        && !other.takenDown
        && external < other.external
        && stamp.compareTo(other.stamp) > 0
        && (other.stamp.view() < stamp.view() || other.isProvisional());
  }

  /** Whether a replica that holds the other version needs this one. */
  public boolean addsTo(Version held) {
    return isAbove(held) || outlasts(held);
  }

  /** The {@code _version} that clients see. */
  public long number() {
    return external != 0 ? external : stamp.clock();
  }
}
