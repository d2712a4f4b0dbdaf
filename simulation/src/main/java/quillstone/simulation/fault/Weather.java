package quillstone.simulation.fault;

/** How bad a run may get, and so how much is demanded of it. Safety is demanded always. */
public enum Weather {
  /** Anything happens to one node, and nothing to the rest, who must serve every request. */
  ONE_BAD_NODE,
  /** Anything happens to every node, but only one at a time has lost data. It must recover. */
  STORM,
  /** As a storm, and any number of disks are emptied. It may wait for ever, but not be wrong. */
  DISASTER
}
