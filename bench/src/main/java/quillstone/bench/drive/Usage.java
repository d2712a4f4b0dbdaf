package quillstone.bench.drive;

/** Running totals, or what they rose by during a step. */
record Usage(long repeats, double serverCpuSeconds, double driverCpuSeconds) {
  Usage minus(Usage earlier) {
    return new Usage(
        repeats - earlier.repeats,
        serverCpuSeconds - earlier.serverCpuSeconds,
        driverCpuSeconds - earlier.driverCpuSeconds);
  }
}
