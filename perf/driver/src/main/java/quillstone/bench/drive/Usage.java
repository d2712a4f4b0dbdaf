package quillstone.bench.drive;

/** Running totals, or what they rose by during a step. */
record Usage(long repeats, double serverCpuSeconds, double driverCpuSeconds) {
  Usage minus(Usage earlier) {
    double servers = serverCpuSeconds - earlier.serverCpuSeconds;
    return new Usage(
        repeats - earlier.repeats,
        Double.isNaN(servers) ? 0 : servers,
        driverCpuSeconds - earlier.driverCpuSeconds);
  }
}
