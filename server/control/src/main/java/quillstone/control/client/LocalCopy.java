package quillstone.control.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quillstone.control.log.Memory;
import quillstone.control.state.ClusterState;
import quillstone.control.state.Delta;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Loop;

/** The node's copy of the cluster state, and those who watch it. */
public final class LocalCopy {
  private record Watcher(Loop loop, Consumer<ClusterState> action, AtomicBoolean queued) {}

  private final List<Watcher> watchers = new ArrayList<>();
  private final Member self;
  private final Link link;
  private volatile @Nullable ClusterState state;
  private Memory memory = Memory.BLANK;

  public LocalCopy(Member self, Link link) {
    this.link = link;
    this.self = self;
  }

  /** Any thread may call it. */
  public ClusterState state() {
    ClusterState held = state;
    if (held == null) {
      throw new IllegalStateException("this node has not joined its cluster yet");
    }
    return held;
  }

  /** The cluster and position of the state. */
  public Memory memory() {
    return memory;
  }

  /** How many seats are marked. Any thread may call it. */
  public int markCount() {
    return state == null ? 0 : state().groups().marks().size();
  }

  /** The cluster's, or 0 before this node has joined. Any thread may call it. */
  public int featureVersion() {
    return state == null ? 0 : state().featureVersion();
  }

  public boolean listsSelf() {
    return state != null && state().members().contains(self);
  }

  public void watch(Loop loop, Consumer<ClusterState> action) {
    var watcher = new Watcher(loop, action, new AtomicBoolean());
    watchers.add(watcher);
    if (state != null) {
      wake(watcher);
    }
  }

  /** Applies the delta if it fits. One that leaves a gap is made up for at the next heartbeat. */
  public void take(Delta delta) {
    ClusterState before = state;
    if (before == null ? delta.founding() == null : !fits(before, delta)) {
      return;
    }
    state = before == null ? ClusterState.of(delta) : before.with(delta);
    memory = new Memory(delta.cluster(), delta.position());
    link.goBy(delta.controllers());
    if (before == null
        || delta.catalog() != null
        || !Objects.equals(delta.controllers(), before.controllers())
        || !delta.groups().isEmpty()
        || !delta.members().isEmpty()
        || delta.revision() != before.groups().revision()) {
      watchers.forEach(this::wake);
    }
  }

  /** Whether the news shows that an operator has accepted a loss since this state was given. */
  public boolean isVoidedBy(Memory news) {
    return state != null
        && news.cluster() == memory.cluster()
        && news.position().era() > state().position().era();
  }

  private boolean fits(ClusterState held, Delta delta) {
    if (delta.cluster() != memory.cluster()) {
      return false;
    }
    if (isVoidedBy(new Memory(delta.cluster(), delta.position()))) {
      throw new IllegalStateException("a state from before an accepted loss cannot be advanced");
    }
    // The controllers may still know this node by the roles that it had before a restart.
    return held.isAdvancedBy(delta) && (delta.complete() || !self.has(Role.COORDINATOR));
  }

  /** At most one call waits on a watcher's loop, however busy that loop is. */
  private void wake(Watcher watcher) {
    if (watcher.queued.compareAndSet(false, true)) {
      watcher.loop.execute(
          () -> {
            watcher.queued.set(false);
            watcher.action.accept(state());
          });
    }
  }
}
