package quillstone.replication.replica;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.NodeId;

/**
 * Lets only a few pulls take documents from a peer at once. A node that returns may have a pull for
 * each of a thousand groups, and an answer's size is unknown until it has come. Owned by the loop.
 */
final class TransferTurns {
  private static final int TURNS_PER_LANE = 2;

  /** What a pull takes. */
  enum Cargo {
    REMOVALS,
    CHANGES,
    FILES
  }

  /** So no pull waits for another peer, or behind work that is less urgent. */
  record Lane(NodeId peer, PullSteps.Purpose purpose, Cargo cargo) {}

  private record Place(PullSteps pull, Runnable start) {}

  /** The first few of each lane have started. */
  private final Map<Lane, List<Place>> lanes = new HashMap<>();

  /** Starts it at once if a turn is free. Either way, the pull must {@link #leave}. */
  void join(Lane lane, PullSteps pull, Runnable start) {
    List<Place> places = lanes.computeIfAbsent(lane, _ -> new ArrayList<>());
    places.add(new Place(pull, start));
    if (places.size() <= TURNS_PER_LANE) {
      start.run();
    }
  }

  void leave(Lane lane, PullSteps pull) {
    List<Place> places = requireNonNull(lanes.get(lane));
    int rank = places.stream().map(Place::pull).toList().indexOf(pull);
    places.remove(rank);
    if (places.isEmpty()) {
      lanes.remove(lane);
    } else if (rank < TURNS_PER_LANE && places.size() >= TURNS_PER_LANE) {
      Place next = places.get(TURNS_PER_LANE - 1);
      next.pull.pause(0, next.start);
    }
  }

  /** For a peer that has fallen silent, which each would otherwise have to find out in turn. */
  void failWaiting(Lane lane) {
    List.copyOf(requireNonNull(lanes.get(lane))).stream()
        .skip(TURNS_PER_LANE)
        .forEach(place -> place.pull.fail());
  }
}
