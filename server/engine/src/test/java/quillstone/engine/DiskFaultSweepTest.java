package quillstone.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static quillstone.engine.TestIndex.await;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quillstone.engine.fault.Fault;
import quillstone.engine.fault.Fault.Call;
import quillstone.engine.fault.FaultyDisk;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.schema.CollectionSpec;
import quillstone.store.disk.DecodedFiles;

/**
 * Whichever call to the disk fails, and whenever the power does, a node with no peer loses nothing.
 */
class DiskFaultSweepTest {
  private static final CollectionSpec COLLECTION = new Changes(2).collection;
  private static final int SPELL_CALLS = 12;

  /** Fails the nth call of a kind, and so many calls of any kind after it. */
  private static final class Spell implements Fault {
    private final Call first;
    private int ahead;
    private int following;
    private final AtomicInteger failed = new AtomicInteger();

    Spell(Call first, int nth, int following) {
      this.first = first;
      this.ahead = nth;
      this.following = following;
    }

    @Override
    public void before(Call call, String file, long from, long to) throws IOException {
      if (failed.get() > 0 ? following-- > 0 : call == first && ahead-- == 0) {
        failed.incrementAndGet();
        throw call == Call.OPEN
            ? new FileSystemException(file, null, "Too many open files")
            : new IOException("Input/output error");
      }
    }
  }

  @TempDir Path root;

  @ParameterizedTest
  @EnumSource
  void oneFailedCallLosesNothingAndLeavesNoErasedText(Call call) throws IOException {
    sweep(call, 0);
  }

  @ParameterizedTest
  @EnumSource
  void aSpellOfFailedCallsLosesNothingAndLeavesNoErasedText(Call call) throws IOException {
    sweep(call, SPELL_CALLS);
  }

  @Test
  void aPowerCutBeforeAnyCallLosesNothingThatTheLogLacks() throws IOException {
    record Cut(Path folder, List<Change> trimmed) {}
    var disk = new FaultyDisk();
    var random = new Random(1);
    var cuts = new ArrayList<Cut>();
    Path folder = Files.createDirectory(root.resolve("index"));
    try (var node = new LoneNode(disk.mount(folder), COLLECTION)) {
      disk.inject(
          (call, _, _, _) -> {
            for (int i = 0; call != Call.READ && call != Call.OPEN && i < 2; i++) {
              List<Change> trimmed = List.copyOf(node.acknowledged).subList(0, node.trimmed.get());
              cuts.add(new Cut(root.resolve("cut" + cuts.size()), trimmed));
              disk.copyAfterPowerCut(cuts.getLast().folder, random);
            }
          });
      live(node, folder, disk, () -> 0);
    }

    assertThat(cuts).hasSizeGreaterThan(100);
    for (Cut cut : cuts) {
      assertHasAtLeast(cut.folder, cut.trimmed);
    }
  }

  private void sweep(Call call, int following) throws IOException {
    for (int nth = 0; ; nth++) {
      var disk = new FaultyDisk();
      var spell = new Spell(call, nth, following);
      disk.inject(spell);
      Path folder = Files.createDirectory(root.resolve("index" + nth));
      try (var node = new LoneNode(disk.mount(folder), COLLECTION)) {
        assertThatCode(() -> live(node, folder, disk, spell.failed::get))
            .as("from %s number %d", call, nth)
            .doesNotThrowAnyException();
      }
      if (spell.failed.get() == 0) {
        assertThat(nth).as("calls that were failed").isGreaterThanOrEqualTo(3);
        return;
      }
    }
  }

  /** Flushes, commits, merges, a start with a replay, and an erasure. */
  private static void live(LoneNode node, Path folder, FaultyDisk disk, IntSupplier failedCalls)
      throws IOException {
    var changes = new Changes(2);
    node.create();
    node.write(changes.puts(6, "first"));
    node.write(List.of(changes.put("sealed", "xqsecret"), changes.delete("d5")));
    node.checkpoint();
    node.write(changes.puts(3, "second"));
    node.checkpoint();
    LoneNode.untilDone(() -> await(node.store.tidy()));
    node.write(changes.puts(2, "third"));
    node.checkpoint();
    // No commit names this merge, so the start has a file to remove.
    LoneNode.untilDone(() -> await(node.store.tidy()));
    node.write(List.of(changes.takedown("sealed"), changes.put("late", "fourth")));
    node.restart();
    node.erase();

    assertThat(DecodedFiles.text(folder)).doesNotContain("xqsecret");
    assertThat(LoneNode.describe(contentsOf(node, failedCalls)))
        .isEqualTo(LoneNode.describe(LoneNode.latestOf(node.acknowledged)));
    Path cut = Path.of(folder + "-cut");
    disk.copyAfterPowerCut(cut, new Random(1));
    assertThat(DecodedFiles.text(cut)).doesNotContain("xqsecret");
    assertHasAtLeast(cut, node.acknowledged);
  }

  /** A read may fail only if the disk fails a call while it runs. */
  private static List<Change> contentsOf(LoneNode node, IntSupplier failedCalls) {
    while (true) {
      int before = failedCalls.getAsInt();
      try {
        return LoneNode.contentsOf(node.store);
      } catch (RuntimeException e) {
        if (failedCalls.getAsInt() == before) {
          throw e;
        }
      }
    }
  }

  private static void assertHasAtLeast(Path folder, List<Change> changes) throws IOException {
    try (var store = LoneNode.open(folder, COLLECTION)) {
      Map<Key, Change> held = new HashMap<>();
      LoneNode.contentsOf(store).forEach(change -> held.put(change.key(), change));
      for (Change change : changes) {
        assertThat(held).as("%s", folder).containsKey(change.key());
        assertThat(change.version().isAbove(held.get(change.key()).version()))
            .as("%s has an older version of %s", folder, change.key())
            .isFalse();
      }
    }
  }
}
