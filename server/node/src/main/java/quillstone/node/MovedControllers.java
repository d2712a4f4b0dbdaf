package quillstone.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.control.log.StoredFormat;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.transport.net.Address;

/**
 * Remembers which controllers have come, and where any have moved from the addresses in this node's
 * settings, so that it finds them at its next start and nobody need edit those. Owned by the
 * control loop.
 */
final class MovedControllers {
  private static final Logger LOG = LoggerFactory.getLogger(MovedControllers.class);
  private static final String FILE = "controllers";
  private static final StoredFormat<Moves> FORMAT =
      new StoredFormat<>("the controllers' addresses", 1, Codec.of(Moves.class));

  private record Move(NodeId controller, Address configured, Address actual) {}

  /**
   * @param changed the controllers, once they are no longer the founders
   * @param configured the settings under which those were learned
   */
  private record Moves(
      List<Move> list,
      @Added(1) Map<NodeId, Address> changed,
      @Added(2) Map<NodeId, Address> configured) {}

  private final Map<NodeId, Address> configured;
  private final Disk disk;
  private Moves moves = new Moves(List.of(), Map.of(), Map.of());

  /** The disk is that of the folder. */
  MovedControllers(Map<NodeId, Address> configured, Path folder, Disk disk) {
    this.configured = configured;
    this.disk = disk;
    try {
      moves = FORMAT.decode(Files.readAllBytes(folder.resolve(FILE)));
    } catch (NoSuchFileException _) {
      // None has moved.
    } catch (IOException | MalformedException e) {
      LOG.warn("Looking for the controllers only where the settings say: {}", e.toString());
    }
  }

  /**
   * Settings that were edited since count for more. Otherwise a copy of a data folder, started
   * elsewhere for a drill, would call the real cluster.
   */
  void forEach(BiConsumer<NodeId, Address> action) {
    moves.list.stream()
        .filter(move -> move.configured.equals(configured.get(move.controller)))
        .forEach(move -> action.accept(move.controller, move.actual));
  }

  /** The controllers as they were last known, if the set has changed and the settings have not. */
  Map<NodeId, Address> changed() {
    return moves.configured.equals(configured) ? moves.changed : Map.of();
  }

  void follow(List<Member> members, List<Member> changedControllers, Loop loop) {
    var changed = new TreeMap<NodeId, Address>();
    changedControllers.forEach(member -> changed.put(member.id(), Address.parse(member.address())));
    var latest = new ArrayList<Move>();
    for (Member member : members) {
      Address given = configured.get(member.id());
      if (given != null && !given.equals(Address.parse(member.address()))) {
        latest.add(new Move(member.id(), given, Address.parse(member.address())));
      }
    }
    var now = new Moves(latest, changed, changed.isEmpty() ? Map.of() : new TreeMap<>(configured));
    if (!now.equals(moves)) {
      moves = now;
      save(loop);
    }
  }

  private void save(Loop loop) {
    loop.when(
        disk.replace(FILE, FORMAT.encode(moves)),
        _ -> {},
        _ -> loop.schedule(TimeUnit.SECONDS.toNanos(3), () -> save(loop)));
  }
}
