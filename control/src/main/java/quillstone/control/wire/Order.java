package quillstone.control.wire;

import quillstone.control.state.Command;
import quillstone.model.cluster.NodeId;

/** A command, with the name under which its sender awaits the outcome. */
public record Order(Ticket ticket, Command command) {
  /** Numbers start at random in each process, so that no answer to an earlier one fits. */
  public record Ticket(NodeId origin, long number) {}
}
