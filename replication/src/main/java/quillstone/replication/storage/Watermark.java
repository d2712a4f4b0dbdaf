package quillstone.replication.storage;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.runtime.Disk;
import quillstone.model.runtime.Loop;

/** Whether the disk is down to the reserve that is kept for deletes and for catching up. */
public final class Watermark {
  private static final Logger LOG = LoggerFactory.getLogger(Watermark.class);
  private static final long MAX_RESERVE_BYTES = 5L << 30;

  private final Loop loop;
  private final Disk disk;
  private final double reserveShare;
  private boolean reached;
  private boolean measuring;

  public Watermark(Loop loop, Disk disk, double reserveShare) {
    this.loop = loop;
    this.disk = disk;
    this.reserveShare = reserveShare;
  }

  public boolean isReached() {
    return reached;
  }

  public void measure() {
    if (measuring) {
      return;
    }
    measuring = true;
    loop.when(
        disk.space(),
        space -> {
          measuring = false;
          long reserve = Math.min((long) (space.totalBytes() * reserveShare), MAX_RESERVE_BYTES);
          reached = space.freeBytes() < reserve;
        },
        failure -> {
          measuring = false;
          LOG.warn("cannot tell how full the disk is: {}", failure.toString());
        });
  }
}
