package quillstone.simulation.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quillstone.model.cluster.NodeId;
import quillstone.simulation.Dice;
import quillstone.testkit.world.Fabric;
import quillstone.testkit.world.Fabric.Envelope;

/** Delivers old messages again, long after their views have ended and their senders have died. */
final class Echoes {
  private final Fabric fabric;
  private final Dice dice;
  private final Map<NodeId, Map<Class<?>, List<Envelope>>> byReceiver = new HashMap<>();
  private int faultsUnderWay;

  Echoes(Fabric fabric, Dice dice) {
    this.fabric = fabric;
    this.dice = dice;
  }

  /** Starts to keep every message. */
  void record() {
    fabric.watch(this::sent);
  }

  /** Until the returned action runs, one message in four brings an old one with it. */
  Runnable begin() {
    faultsUnderWay++;
    return () -> faultsUnderWay--;
  }

  private void sent(Envelope envelope) {
    var byKind = byReceiver.computeIfAbsent(envelope.to(), _ -> new LinkedHashMap<>());
    byKind.computeIfAbsent(MessageKind.of(envelope), _ -> new ArrayList<>()).add(envelope);
    if (faultsUnderWay > 0 && dice.oneIn(4)) {
      fabric.carry(dice.among(dice.among(List.copyOf(byKind.values()))));
    }
  }
}
