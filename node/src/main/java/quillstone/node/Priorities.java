package quillstone.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux run the loops and sockets before the threads that compute for long stretches. On a busy
 * node of few cores a deadline would otherwise wait behind searches, folds and the compiler. It
 * goes by the threads' names, since some are the JVM's own, and Java's priorities do nothing.
 */
@SuppressWarnings("restricted") // Only to call getpriority and setpriority.
final class Priorities {
  private static final Logger log = LoggerFactory.getLogger(Priorities.class);
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int BY_ID = 0;

  /** Work that a request waits for gets a third of a loop's share. */
  private static final Pattern WORK = Pattern.compile("index-(search|apply)|C2 Compiler");

  private static final int WORK_NICENESS = 5;

  /** Upkeep gets a ninth. */
  private static final Pattern UPKEEP = Pattern.compile("index-(fold|pack|merge|scrub)");

  private static final int UPKEEP_NICENESS = 10;

  private final MethodHandle get =
      function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle set =
      function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private Set<Path> known = Set.of();

  /** Looks for new threads once a second. It does nothing on other systems. */
  static void keep() {
    if (Files.isDirectory(THREADS)) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("priorities").daemon().factory())
              .scheduleWithFixedDelay(new Priorities()::sweep, 0, 1, TimeUnit.SECONDS);
    }
  }

  void sweep() {
    try (var threads = Files.newDirectoryStream(THREADS)) {
      var seen = new HashSet<Path>();
      for (Path thread : threads) {
        if (known.contains(thread) || lower(thread)) {
          seen.add(thread);
        }
      }
      known = seen;
    } catch (Throwable failure) {
      log.debug("The threads' priorities stay as they are", failure);
    }
  }

  /** Returns whether the thread is dealt with. */
  private boolean lower(Path thread) throws Throwable {
    String name;
    try {
      name = Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return false; // It has ended.
    }
    int niceness =
        WORK.matcher(name).lookingAt()
            ? WORK_NICENESS
            : UPKEEP.matcher(name).lookingAt() ? UPKEEP_NICENESS : 0;
    if (niceness > 0) {
      int own = (int) get.invokeExact(BY_ID, (int) ProcessHandle.current().pid());
      int id = Integer.parseInt(thread.getFileName().toString());
      var _ = (int) set.invokeExact(BY_ID, id, own + niceness);
    }
    return true;
  }

  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
