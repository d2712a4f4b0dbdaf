package quillstone.replication.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Key;
import quillstone.model.runtime.Protocol;
import quillstone.model.runtime.Protocol.Traffic;
import quillstone.model.wire.Codec;

/** Which protocol, and so which connection, each message takes. */
public final class Protocols {
  /** A request on its way. */
  public record Call(long id, Scope scope, Request request) {}

  /** A reply on its way back. */
  public record Return(long id, Reply reply) {}

  private static final Codec<Call> CALL = Codec.of(Call.class);
  private static final Codec<Return> RETURN = Codec.of(Return.class);

  private static final Protocol<Call> ASK = new Protocol<>(20, Traffic.CONTROL, CALL);
  private static final Protocol<Call> STORE = new Protocol<>(21, Traffic.CHANGES, CALL);
  private static final Protocol<Call> REMOVE =
      new Protocol<>(27, Traffic.CHANGES, CALL, /* urgent= */ true);
  private static final Protocol<Return> ACK = new Protocol<>(22, Traffic.CONTROL, RETURN);
  private static final Protocol<Return> DOCUMENTS = new Protocol<>(23, Traffic.BULK, RETURN);
  private static final Protocol<Return> HEADS = new Protocol<>(24, Traffic.CONTROL, RETURN);
  private static final Protocol<Return> SCANS = new Protocol<>(25, Traffic.BULK, RETURN);
  private static final Protocol<Return> COPIES = new Protocol<>(26, Traffic.CHANGES, RETURN);

  public static final List<Protocol<Call>> TO_REPLICA = List.of(ASK, STORE, REMOVE);
  public static final List<Protocol<Return>> TO_COORDINATOR = List.of(ACK, DOCUMENTS);
  public static final List<Protocol<Return>> TO_PEER = List.of(HEADS, SCANS, COPIES);

  /** Changes nothing, and takes the way of a write. */
  public static final Request PROBE = new Request.Raise(List.of(), 0);

  private static final String LAST_ID = Character.toString(Character.MAX_CODE_POINT);

  private Protocols() {}

  public static Protocol<Call> carrying(Request request) {
    if (request instanceof Request.Store store) {
      return store.onlyRemoves() ? REMOVE : STORE;
    }
    return request.equals(PROBE) ? REMOVE : ASK;
  }

  public static Protocol<Return> answering(Request request) {
    return switch (request) {
      case Request.ReadVersions _,
          Request.Raise _,
          Request.Release _,
          Request.Acknowledged _,
          Request.Store _,
          Request.Level _ ->
          ACK;
      case Request.Read _ -> DOCUMENTS;
      case Request.Hello _, Request.Follow _, Request.Recall _, Request.ListPromises _ -> HEADS;
      case Request.Scan _, Request.Export _ -> SCANS;
      case Request.Fetch _, Request.ReadPiece _ -> COPIES;
    };
  }

  /**
   * For a request whose reply may be large, one whose reply is small and takes the same connection.
   * Null for any other.
   */
  static @Nullable Request trailerOf(Request request) {
    return switch (request) {
      case Request.Read(List<Key> keys) when !keys.isEmpty() -> new Request.Read(List.of());
      case Request.Follow _ -> new Request.Hello();
      case Request.Scan(String afterId) when !afterId.equals(LAST_ID) -> new Request.Scan(LAST_ID);
      case Request.Fetch(List<Key> keys) when !keys.isEmpty() -> new Request.Fetch(List.of());
      // This also keeps the export from lapsing.
      case Request.ReadPiece(long export, long number) when number < Long.MAX_VALUE ->
          new Request.ReadPiece(export, Long.MAX_VALUE);
      default -> null;
    };
  }

  /** Whether the request or its reply may be large, so that repeating it early would cost. */
  static boolean isHeavy(Request request) {
    return !carrying(request).urgent() || !answering(request).urgent();
  }
}
