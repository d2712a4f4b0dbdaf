package quillstone.model.cluster;

import quillstone.model.wire.Tag;

/** A job that a node may have. */
public enum Role {
  @Tag(0)
  DATA,
  @Tag(1)
  COORDINATOR,
  @Tag(2)
  CONTROLLER,
  @Tag(3)
  RELAY
}
