package quillstone.simulation.fault;

/** How bad a run may get, and so how much is demanded of it. Safety is demanded always. */
public enum Weather {
  /** Anything happens to one node, and nothing to the rest, who must serve every request. */
  ONE_BAD_NODE,
  /** Anything happens to every node, but only one at a time has lost data. It must recover. */
  STORM,
  /** Any number of disks lose data, noticeably. It must recover if a whole copy is left. */
  DISASTER
}
