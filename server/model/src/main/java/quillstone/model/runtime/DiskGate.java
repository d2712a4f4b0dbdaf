package quillstone.model.runtime;

/** Passed before each write or fsync by code that reaches the disk through a library. */
public interface DiskGate {
  DiskGate OPEN = () -> {};

  /** Blocks for as long as the disk is stalled. */
  void pass();

  /** Passed before each read of a segment's file. */
  default void passRead() {}
}
