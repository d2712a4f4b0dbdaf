package quillstone.replication.storage;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quillstone.model.cluster.ShardSet;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.RedactedFailure;
import quillstone.model.store.ShardImport;

/**
 * Puts a peer's files in place of empty shards. That cannot be called off, and would undo any
 * change applied meanwhile, so nothing else may begin on them until it is over.
 */
public final class Imports {
  private static final Logger LOG = LoggerFactory.getLogger(Imports.class);

  private final Loop loop;
  private final Intake intake;
  private ShardSet replacing = ShardSet.EMPTY;
  private Runnable onReplaced = () -> {};

  public Imports(Loop loop, Intake intake) {
    this.loop = loop;
    this.intake = intake;
  }

  /** Names the one listener, which runs when a replacement is over. */
  public void watch(Runnable listener) {
    onReplaced = listener;
  }

  public ShardSet replacing() {
    return replacing;
  }

  /** Finishes the import, and says whether the files were sound. */
  public void replace(ShardSet shards, ShardImport files, Consumer<Boolean> then) {
    replacing = replacing.union(shards);
    loop.when(
        files.finish(),
        _ -> record(shards, () -> then.accept(true)),
        failure -> {
          LOG.warn(
              "the files copied for shards {} are of no use: {}",
              shards,
              RedactedFailure.describe(failure));
          files.abort();
          record(shards, () -> then.accept(false));
        });
  }

  private void record(ShardSet shards, Runnable then) {
    intake.recordRebuilt(
        shards,
        () -> {
          replacing = replacing.minus(shards);
          then.run();
          onReplaced.run();
        });
  }
}
