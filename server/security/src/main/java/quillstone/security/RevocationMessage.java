package quillstone.security;

import java.util.List;
import quillstone.model.runtime.Protocol;
import quillstone.model.wire.Codec;
import quillstone.model.wire.Tag;

/** How two nodes compare the keys that they know to be revoked. */
sealed interface RevocationMessage {
  Protocol<RevocationMessage> PROTOCOL =
      new Protocol<>(5, Protocol.Traffic.CONTROL, Codec.of(RevocationMessage.class));

  /**
   * Asks for the receiver's revocations.
   *
   * @param nonce new whenever the sender begins to learn, so that no older answer counts
   * @param digest of the sender's
   * @param inReturn whether a question prompted it. It then prompts none
   */
  @Tag(1)
  record Question(long nonce, long digest, boolean inReturn) implements RevocationMessage {}

  /**
   * Answers a question.
   *
   * @param informed whether the sender has itself learned the cluster's revocations
   * @param revoked all that it knows of, or none if the digest was that of its own
   */
  @Tag(2)
  record Answer(long nonce, boolean informed, List<Long> revoked) implements RevocationMessage {}
}
