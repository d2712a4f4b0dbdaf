package quillstone.simulation.fault;

import quillstone.control.state.Command;
import quillstone.control.wire.Request;
import quillstone.replication.message.Protocols;
import quillstone.testkit.world.Fabric.Envelope;

/** Looks through a message's wrappers. */
public final class MessageKind {
  private MessageKind() {}

  /** The request, reply or command that the message is really about. */
  public static Object payload(Envelope envelope) {
    return switch (envelope.message()) {
      case Protocols.Call call -> call.request();
      case Protocols.Return back -> back.reply();
      case Request.Submit submit when submit.order().command() instanceof Command.OnShards on ->
          on.command();
      default -> envelope.message();
    };
  }

  public static Class<?> of(Envelope envelope) {
    return payload(envelope).getClass();
  }
}
