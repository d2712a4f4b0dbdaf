package quillstone.model.cluster;

/** A job that a node may have. */
public enum Role {
  DATA,
  COORDINATOR,
  CONTROLLER
}
