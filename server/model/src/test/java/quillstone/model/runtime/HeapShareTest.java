package quillstone.model.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.Role;

class HeapShareTest {
  private static final long MB = 1 << 20;
  private static final long[] HEAPS = {128 * MB, 512 * MB, 1280 * MB, 2048 * MB, 32_768 * MB};
  private static final Set<Role> ALL = EnumSet.allOf(Role.class);

  @Test
  void withEveryOwnPartFullTheHeaviestPutStillLeavesASixteenthOfTheHeap() {
    for (long heap : HEAPS) {
      for (Set<Role> roles : everyChoiceOfRoles()) {
        var plan = new HeapPlan(heap, roles);
        long own = Arrays.stream(HeapShare.values()).mapToLong(plan::ownOf).sum();
        long put = Math.min(512 * MB, heap / 5 * 2) - plan.ownOf(HeapShare.WRITE_BUFFERS);

        assertThat(own + put).as("%s in %d", roles, heap).isLessThanOrEqualTo(heap - heap / 16);
        assertThat(own + plan.reserveBytes()).isEqualTo(heap - heap / 16);
        assertThat(plan.mostOf(HeapShare.RANKINGS)).isGreaterThan(heap / 512);
      }
    }
  }

  @Test
  void theReserveHoldsTheLargestSearchAndTheLargestMerge() {
    for (long heap : HEAPS) {
      var plan = new HeapPlan(heap, ALL);

      assertThat(plan.reserveBytes())
          .isGreaterThanOrEqualTo(Math.min(384 * MB, heap / 4))
          .isGreaterThanOrEqualTo(plan.mostOf(HeapShare.MERGES));
    }
  }

  @Test
  void cachesAreSmallerOnlyWhereASmallHeapHasSeveralRoles() {
    long heap = 512 * MB;
    assertThat(new HeapPlan(heap, Set.of(Role.DATA)).mostOf(HeapShare.HISTORY))
        .isEqualTo(heap / 32);
    assertThat(new HeapPlan(heap, Set.of(Role.COORDINATOR)).mostOf(HeapShare.WORD_TABLES))
        .isGreaterThan(heap / 15);
    assertThat(new HeapPlan(2048 * MB, ALL).mostOf(HeapShare.HISTORY)).isEqualTo(64 * MB);
    assertThat(new HeapPlan(heap, ALL).mostOf(HeapShare.HISTORY)).isLessThan(heap / 32);
  }

  @Test
  void theRowsOfAbsentRolesGoToTheReserve() {
    long heap = 4096 * MB;
    var coordinator = new HeapPlan(heap, Set.of(Role.COORDINATOR));

    assertThat(coordinator.ownOf(HeapShare.SEGMENTS)).isZero();
    assertThat(coordinator.reserveBytes())
        .isGreaterThan(new HeapPlan(heap, ALL).reserveBytes() + heap / 4);
  }

  @Test
  void onlyTheAccountAsksTheJvmForTheSizeOfTheHeap() throws IOException {
    assertThat(filesWith("maxMemory|getHeapMemoryUsage|MaxHeapSize"))
        .containsExactly("HeapAccount.java");
  }

  /** A new bound needs a row in the table. These limit one item, report, or pass it to a row. */
  @Test
  void andFewOthersAskTheAccount() throws IOException {
    assertThat(filesWith("HeapAccount(\\.|::)processBytes|plan\\(\\)\\s*\\.heapBytes"))
        .containsExactlyInAnyOrder(
            "Limits.java",
            "Writes.java",
            "PutValidator.java",
            "SourceParser.java",
            "MemoryPlan.java",
            "Membership.java",
            "UsageExchange.java",
            "Machine.java",
            "CoreShares.java",
            "IndexSettings.java",
            "SearchThreads.java",
            "SearchHeap.java",
            "PercolationRounds.java");
  }

  private static List<String> filesWith(String regex) throws IOException {
    Pattern pattern = Pattern.compile(regex);
    var names = new ArrayList<String>();
    try (var modules = Files.list(Path.of(System.getProperty("quillstone.home"), "server"))) {
      for (Path main : modules.map(it -> it.resolve("src/main/java")).toList()) {
        if (Files.isDirectory(main)) {
          try (var files = Files.walk(main)) {
            files
                .filter(file -> Files.isRegularFile(file) && pattern.matcher(read(file)).find())
                .forEach(file -> names.add(file.getFileName().toString()));
          }
        }
      }
    }
    return names;
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Set<Role>> everyChoiceOfRoles() {
    var choices = new ArrayList<Set<Role>>(List.of(Set.of()));
    for (Role role : ALL) {
      for (Set<Role> without : List.copyOf(choices)) {
        choices.add(
            ALL.stream()
                .filter(each -> each == role || without.contains(each))
                .collect(Collectors.toSet()));
      }
    }
    return choices;
  }
}
