package quillstone.runner;

import java.util.List;

/**
 * A job that is no test class. It counts as one test, which passes if its script succeeds.
 *
 * @param script for bash, at the top of the checkout, with a folder of its own in {@code $TMPDIR}
 */
record Check(String name, boolean needsPackagedProgram, String script) {
  /** It judges safety and progress, and not speed. */
  private static final String CHECKER =
      "QUILLSTONE_CHECKER_BUILT=yes QUILLSTONE_LIB=$PWD/clients/cli/target/lib bin/check-promises"
          + " local --dir \"$TMPDIR/run\" --rate 300 --keys 4096 --nodes 4 --heap 512m ";

  private static final String CHANGES =
      CHECKER
          + "--each-fault --seconds 1 --shards 12"
          + " --faults rack_away,rollout_onto_empty_disks,change_controllers,spare_takes_over ";

  static final List<Check> ALL =
      List.of(
          new Check("lint", false, "bin/lint"),
          new Check("promises", true, CHECKER + "--seconds 50 --shards 12 --port 16700"),
          new Check(
              "promises-with-relays",
              true,
              CHECKER
                  + "--seconds 20 --shards 40 --relays 3 --faults stale_left_alone,slow_shards"
                  + " --port 16900"),
          amongIndices(
              "promises-with-indices",
              16750,
              "stale_left_alone,isolate,no_majority,kill_cluster,pause_leader,rebuild_lost_node,drain"),
          amongIndices(
              "promises-with-restarts",
              16800,
              "empty_leader,rolling_restart,one_replica_left,kill_rack,two_empty_disks"),
          amongIndices(
              "promises-with-delays",
              16850,
              "hang_ups,old_commands,cut_from_controllers,pause_rack,surge,costly_searches"),
          new Check("promises-with-changes", true, CHANGES + "--port 16950"),
          // That one has idle cores for its deadlines, so the other promises meet busy ones here.
          new Check(
              "promises-with-changes-on-busy-cores", true, CHANGES + "--port 16650 --busy-cores"));

  /** A run that meets each of these faults while indices are created, joined and swapped. */
  private static Check amongIndices(String name, int port, String faults) {
    String options = "--lineages --reindex --totals --each-fault --seconds 50 --shards 12";
    return new Check(
        name, true, "%s%s --port %d --faults %s".formatted(CHECKER, options, port, faults));
  }
}
