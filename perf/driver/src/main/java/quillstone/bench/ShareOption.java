package quillstone.bench;

import picocli.CommandLine.Option;
import quillstone.bench.workload.Share;

/** This driver's place among several. */
final class ShareOption {
  @Option(
      names = "--driver",
      paramLabel = "I/N",
      converter = Converters.ToShare.class,
      defaultValue = "1/1",
      description = "Do the share of driver I of N.")
  private Share share = Share.ALL;

  Share share() {
    return share;
  }
}
