package quillstone.bench;

import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quillstone.bench.workload.Share;

/** A command that several drivers can run together, each doing its share from one moment on. */
abstract class JointCommand extends DrivingCommand {
  @Mixin private StartOption start = new StartOption();
  @Mixin private ShareOption driver = new ShareOption();

  @Option(
      names = "--one-writer",
      description =
          "Driver 1 sends all the writes, and so can audit answers under load. Give it to every"
              + " driver.")
  private boolean oneWriter;

  @Override
  final Share share() {
    return driver.share();
  }

  @Override
  final Share documents() {
    return !oneWriter ? share() : share().index() == 0 ? Share.ALL : Share.NONE;
  }

  /** This driver's part of a rate that all of them offer together. */
  final double ownPart(double rate) {
    return rate / share().count();
  }

  /**
   * @param withPausers whether {@link PauseCommand}s on other machines must start at the same time
   */
  final long startNanos(boolean withPausers, Duration warmUp) {
    return start.nanos(share().count() == 1 && !withPausers, warmUp);
  }
}
