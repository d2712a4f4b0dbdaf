package quillstone.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux run the threads in the order of their {@link ThreadTiers} and on their {@link
 * CoreShares}, and each compiler as its {@link CompilerShare} asks. It goes by the threads' names,
 * since Java's priorities do nothing.
 */
@SuppressWarnings("restricted") // Only for Linux's calls on priorities and affinities.
final class Priorities {
  private static final Logger log = LoggerFactory.getLogger(Priorities.class);
  private static final Path THREADS = Path.of("/proc/self/task");
  private static final int BY_ID = 0;
  private static final int CALLER = 0;

  /**
   * Shares decide only the long run. A thread that wakes still waits out the running one's turn, up
   * to 4 ms at each hop, unless its own turns are shorter. Linux heeds this from 6.12 on. Upkeep
   * has short turns too: at its priority a long one earns a long wait, and a collection waits with
   * it.
   */
  private static final long SHORT_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Few C libraries have a function for it. */
  private static final @Nullable Long SCHED_SETATTR =
      Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));

  private static final int ATTRIBUTES_BYTES = 48;
  private static final long KEEP_POLICY = 8;

  /** A bit for each of 8,192 cores, the most that Linux supports. */
  private static final int CORE_SET_BYTES = 1024;

  private static final FunctionDescriptor AFFINITY =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);

  private final MethodHandle getCores = function("sched_getaffinity", AFFINITY);
  private final MethodHandle setCores = function("sched_setaffinity", AFFINITY);
  private final MethodHandle syscall =
      function(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private final MethodHandle get =
      function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  private final MethodHandle set =
      function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private final Map<Path, CompilerShare> compilers = new HashMap<>();
  private final CoreShares shares;
  private final HeadStart headStart;
  private final Set<Path> searchers = new HashSet<>();
  private Set<Path> known = Set.of();
  private volatile DoubleSupplier erasureHaste = () -> 0;

  /** That for which the known threads were ranked. */
  private double haste;

  /** The cores that were divided among them. An operator may change those at any time. */
  private BitSet allowed = new BitSet();

  /** The least that this process may add to its niceness, or 1 if it can undo no lowering. */
  private final int leastNiceness =
      CompletableFuture.supplyAsync(this::probe, Thread.ofPlatform().daemon()::start).join();

  Priorities(CoreShares shares) {
    this.shares = shares;
    this.headStart = new HeadStart(shares.cores());
  }

  /** Looks at the threads once a second. There are none on other systems. */
  static Optional<Priorities> keep() {
    if (!Files.isDirectory(THREADS)) {
      return Optional.empty();
    }
    var priorities = new Priorities(CoreShares.ofThisNode());
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("priorities").daemon().factory())
            .scheduleWithFixedDelay(priorities::sweep, 0, 1, TimeUnit.SECONDS);
    return Optional.of(priorities);
  }

  /** Any thread may call it. */
  void hurryWith(DoubleSupplier erasureHaste) {
    this.erasureHaste = erasureHaste;
  }

  void sweep() {
    // A thread that could not be raised again must never be lower than a late erasure needs it.
    double wanted = leastNiceness > 0 ? 1 : erasureHaste.getAsDouble();
    try (var threads = Files.newDirectoryStream(THREADS)) {
      BitSet cores = coresOfProcess();
      if (wanted != haste || !cores.equals(allowed)) {
        haste = wanted;
        allowed = cores;
        known = Set.copyOf(compilers.keySet());
      }
      var seen = new HashSet<Path>();
      for (Path thread : threads) {
        if (known.contains(thread) || rank(thread)) {
          seen.add(thread);
        }
      }
      known = seen;
      compilers.keySet().retainAll(seen);
      searchers.retainAll(seen);
      if (!headStart.isSpent()) {
        headStart.noteSearching(searchers.stream().mapToLong(each -> timesOf(each).ranNanos).sum());
      }
      for (var compiler : compilers.entrySet()) {
        adjust(compiler.getKey(), compiler.getValue());
      }
    } catch (Throwable failure) {
      log.debug("The threads' priorities stay as they are", failure);
    }
  }

  /** Returns whether the thread is dealt with. */
  private boolean rank(Path thread) throws Throwable {
    String name;
    try {
      name = Files.readString(thread.resolve("comm"));
    } catch (IOException _) {
      return false; // It has ended.
    }
    if (name.startsWith("C2 Compiler")) {
      compilers.put(thread, new CompilerShare(headStart));
    } else if (HeadStart.searches(name)) {
      searchers.add(thread);
    }
    // A new thread starts with its parent's, so even the usual one must be set.
    setNiceness(thread, ThreadTiers.nicenessOf(name, haste));
    setTurn(idOf(thread), (int) get.invokeExact(BY_ID, idOf(thread)), SHORT_TURN_NANOS);
    confine(idOf(thread), shares.of(name, allowed));
    return true;
  }

  /** None if Linux does not tell. */
  private BitSet coresOfProcess() throws Throwable {
    try (var arena = Arena.ofConfined()) {
      MemorySegment bits = arena.allocate(CORE_SET_BYTES, Long.BYTES);
      var _ =
          (int) getCores.invokeExact((int) ProcessHandle.current().pid(), bits.byteSize(), bits);
      return BitSet.valueOf(bits.toArray(JAVA_LONG));
    }
  }

  /** Linux refuses an empty set. */
  private void confine(int id, BitSet cores) throws Throwable {
    try (var arena = Arena.ofConfined()) {
      MemorySegment bits = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      var _ = (int) setCores.invokeExact(id, bits.byteSize(), bits);
    }
  }

  private void adjust(Path compiler, CompilerShare share) throws Throwable {
    Times times = timesOf(compiler);
    if (times.ranNanos > 0) {
      setNiceness(compiler, share.niceness(times.ranNanos, times.waitedNanos));
    }
  }

  private record Times(long ranNanos, long waitedNanos) {}

  private static Times timesOf(Path thread) {
    try {
      String[] times = Files.readString(thread.resolve("schedstat")).split(" ", -1);
      return new Times(Long.parseLong(times[0]), Long.parseLong(times[1]));
    } catch (IOException _) {
      return new Times(0, 0); // It has ended, or this kernel keeps no such times.
    }
  }

  /** Lowers the calling thread, perhaps for good, and sees how far it can be raised. */
  private int probe() {
    try {
      var _ = trySetting(CALLER, 1);
      for (int added = ThreadTiers.LEAST_NICENESS; added <= 0; added++) {
        if (trySetting(CALLER, added)) {
          return added;
        }
      }
    } catch (Throwable failure) {
      log.debug("No thread's priority will be raised", failure);
    }
    return 1;
  }

  private void setNiceness(Path thread, int added) throws Throwable {
    var _ = trySetting(idOf(thread), Math.max(added, Math.min(0, leastNiceness)));
  }

  private boolean trySetting(int id, int added) throws Throwable {
    int usual = (int) get.invokeExact(BY_ID, (int) ProcessHandle.current().pid());
    return (int) set.invokeExact(BY_ID, id, usual + added) == 0;
  }

  private static int idOf(Path thread) {
    return Integer.parseInt(thread.getFileName().toString());
  }

  /** A new thread starts with its parent's. */
  private void setTurn(int id, int nice, long turnNanos) throws Throwable {
    if (SCHED_SETATTR == null) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes
          .asByteBuffer()
          .order(ByteOrder.nativeOrder())
          .putInt(ATTRIBUTES_BYTES)
          .putInt(/* policy */ 0)
          .putLong(KEEP_POLICY)
          .putInt(nice)
          .putInt(/* real-time priority */ 0)
          .putLong(turnNanos);
      var _ = (long) syscall.invokeExact((long) SCHED_SETATTR, (long) id, attributes, 0L);
    }
  }

  private static MethodHandle function(
      String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
