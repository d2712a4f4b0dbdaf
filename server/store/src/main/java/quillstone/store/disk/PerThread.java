package quillstone.store.disk;

import java.io.Closeable;
import java.lang.ref.Cleaner;
import java.util.function.Supplier;
import org.apache.lucene.util.IOUtils;

/**
 * A native resource for each thread, which is closed some time after the thread has ended. A plain
 * {@link ThreadLocal} would leak one whenever a pool lets an idle thread go.
 */
final class PerThread<T extends Closeable> {
  private static final Cleaner CLEANER = Cleaner.create();

  /** Only its thread reaches it. */
  private record Holder<T>(T resource) {}

  private final ThreadLocal<Holder<T>> holders;

  PerThread(Supplier<T> factory) {
    holders =
        ThreadLocal.withInitial(
            () -> {
              T resource = factory.get();
              var holder = new Holder<>(resource);
              CLEANER.register(holder, () -> IOUtils.closeWhileHandlingException(resource));
              return holder;
            });
  }

  T get() {
    return holders.get().resource();
  }
}
