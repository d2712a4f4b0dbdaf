package quillstone.control.state;

import static java.util.stream.Collectors.toSet;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import quillstone.model.schema.HeldStandby;
import quillstone.model.schema.Offsite;

/**
 * Tells a cluster from a clone of its disks. A cluster and each of its standbys keep agreeing on a
 * new random token, so a clone has one that the standby has left behind. They are no part of the
 * catalog, since they change every few seconds. See journal/clones.md.
 *
 * <p>Invariant: a cluster draws a token only once the standby durably holds the last. So unless
 * another has taken part, the standby holds a token that {@link Baton#fits}.
 *
 * @param own by the id of each standby's link
 * @param held the tokens of the standbys that this cluster holds, by their indices
 */
public record Batons(Map<String, Baton> own, Map<Integer, Long> held) {
  public static final Batons NONE = new Batons(Map.of(), Map.of());

  /** What a standby holds before it is given any, or if its release keeps none. */
  public static final long NO_TOKEN = 0;

  /**
   * A cluster's latest token for one standby.
   *
   * @param drawnMillis only paces the next
   */
  public record Baton(long token, long previous, long drawnMillis) {
    public static final Baton NONE = new Baton(NO_TOKEN, NO_TOKEN, 0);

    /** Whether a standby that holds this has heard from no other cluster since. */
    public boolean fits(long held) {
      return held == token || held == previous || held == NO_TOKEN;
    }
  }

  public Baton of(String link) {
    return own.getOrDefault(link, Baton.NONE);
  }

  public long heldIn(int index) {
    return held.getOrDefault(index, NO_TOKEN);
  }

  Batons after(Command.PassBaton pass) {
    return of(pass.link()).token == pass.seen()
        ? new Batons(with(own, pass.link(), pass.next()), held)
        : this;
  }

  Batons after(Command.KeepBaton keep) {
    return keep.baton().fits(heldIn(keep.index()))
        ? new Batons(own, with(held, keep.index(), keep.baton().token))
        : this;
  }

  /** Without those of standbys that are gone. */
  Batons within(Offsite offsite) {
    var links = new TreeMap<>(own);
    links
        .keySet()
        .retainAll(offsite.standbys().stream().map(it -> it.link().id()).collect(toSet()));
    var indices = new TreeMap<>(held);
    indices.keySet().retainAll(offsite.held().stream().map(HeldStandby::index).collect(toSet()));
    return new Batons(Collections.unmodifiableMap(links), Collections.unmodifiableMap(indices));
  }

  private static <K, V> Map<K, V> with(Map<K, V> map, K key, V value) {
    var sorted = new TreeMap<>(map);
    sorted.put(key, value);
    return Collections.unmodifiableMap(sorted);
  }
}
