package quillstone.bench;

import java.time.Duration;
import picocli.CommandLine.Mixin;
import quillstone.bench.workload.Share;

/** A command that several drivers can run together, each doing its share from one moment on. */
abstract class JointCommand extends DrivingCommand {
  @Mixin private StartOption start = new StartOption();
  @Mixin private ShareOption driver = new ShareOption();

  @Override
  final Share share() {
    return driver.share();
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
