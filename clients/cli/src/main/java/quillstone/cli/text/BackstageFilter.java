package quillstone.cli.text;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.Marker;
import quillstone.node.practice.Backstage;

/** Keeps what a node's practice does out of the log. */
public final class BackstageFilter extends TurboFilter {
  @Override
  public FilterReply decide(
      Marker marker, Logger logger, Level level, String format, Object[] values, Throwable cause) {
    return Backstage.isHere() ? FilterReply.DENY : FilterReply.NEUTRAL;
  }
}
