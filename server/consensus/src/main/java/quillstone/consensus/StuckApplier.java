package quillstone.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * A Ratis server that is closing waits until all that is committed is applied. If a read fails
 * meanwhile, the thread that applies neither goes on nor ends, and the log can never be opened
 * again. Ratis has no public way to end it.
 */
final class StuckApplier {
  private static final long CHECK_NANOS = MILLISECONDS.toNanos(10);

  private StuckApplier() {}

  /** Watches in the background until the server has closed, whoever closes it. */
  static void guardAgainst(RaftServer.Division division) {
    Object applier = call(call(division, "getState"), "getStateMachineUpdater");
    Thread.ofVirtual().name("consensus-closing").start(() -> watch(division, applier));
  }

  private static void watch(RaftServer.Division division, Object applier) {
    while (division.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED) {
      // Until a close waits for it, one that has failed ends by closing the server itself.
      boolean isAwaited = ((AtomicReference<?>) read(applier, "stopIndex")).get() != null;
      if (isAwaited && read(applier, "state").toString().equals("EXCEPTION")) {
        var _ = call(applier, "stop");
        return;
      }
      LockSupport.parkNanos(CHECK_NANOS);
    }
  }

  private static Object read(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Ratis has no " + name, e);
    }
  }

  private static Object call(Object owner, String name) {
    try {
      Method method = owner.getClass().getDeclaredMethod(name);
      method.setAccessible(true);
      return method.invoke(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Ratis has no " + name, e);
    }
  }
}
