package quillstone.scatter.dispatch;

/** Why shards are asked for. */
enum Reason {
  FIRST,

  /** Their attempt was declined or lost, or its node is silent. That moves load, and adds none. */
  REROUTE,

  /** Their attempt is overdue, and may yet be answered. */
  HEDGE
}
