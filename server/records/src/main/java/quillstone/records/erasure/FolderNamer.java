package quillstone.records.erasure;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import quillstone.control.Controllers;
import quillstone.control.shards.ShardCommand;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;

/**
 * Tells the controllers which data folder a node runs in, if it started before an upgrade let them
 * record that. The folder may have replaced one that still has text. Owned by the loop.
 */
public final class FolderNamer {
  private static final long PAUSE_NANOS = MILLISECONDS.toNanos(500);
  private static final long SUBMIT_NANOS = SECONDS.toNanos(5);

  private final Loop loop;
  private final NodeId self;
  private final Controllers controllers;
  private volatile boolean named;

  private FolderNamer(Loop loop, NodeId self, Controllers controllers) {
    this.loop = loop;
    this.self = self;
    this.controllers = controllers;
    named = controllers.folder() != 0;
  }

  /** Call it before the replica starts, whose boot names the folder if that can be done yet. */
  public static FolderNamer start(Loop loop, NodeId self, Controllers controllers) {
    var namer = new FolderNamer(loop, self, controllers);
    if (!namer.named) {
      loop.execute(namer::name);
    }
    return namer;
  }

  /** Whether the controllers could record the folder, and have not. Any thread may call it. */
  public boolean isDue() {
    return !named && controllers.folder() != 0;
  }

  private void name() {
    if (!isDue()) {
      loop.schedule(PAUSE_NANOS, this::name);
      return;
    }
    var report = new ShardCommand.Purged(self, ShardSet.EMPTY, 0, controllers.folder());
    loop.when(
        controllers.submit(report, SUBMIT_NANOS),
        _ -> named = true,
        _ -> loop.schedule(PAUSE_NANOS, this::name));
  }
}
