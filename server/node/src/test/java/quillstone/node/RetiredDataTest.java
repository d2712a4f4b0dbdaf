package quillstone.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.control.Controllers;
import quillstone.control.log.Position;
import quillstone.control.shards.Group;
import quillstone.control.shards.Groups;
import quillstone.control.shards.Seat;
import quillstone.control.state.ClusterState;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.ShardSet;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

class RetiredDataTest {
  private static final NodeId SELF = new NodeId("n1");
  private static final NodeId OTHER = new NodeId("n2");
  private static final ShardSet SHARDS = ShardSet.range(0, 2);

  @TempDir Path root;

  @Test
  void anyFileOfAnIndexOrALogIsALeftover() throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      assertThat(RetiredData.mayExistIn(folder)).isFalse();

      for (Path part : new Path[] {folder.index(), folder.log()}) {
        Files.createDirectories(part);
        assertThat(RetiredData.mayExistIn(folder)).isFalse();
        Path file = Files.createFile(part.resolve("file"));
        assertThat(RetiredData.mayExistIn(folder)).isTrue();
        Files.delete(file);
      }
    }
  }

  @Test
  void filesStayThatOnlyAStaleStateCanDoWithout() throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      Path file = fileIn(folder);
      var retired = retired(folder, stateOf(OTHER, List.of()), stateOf(SELF, List.of()));

      assertThat(retired.purge(SHARDS).join()).isEqualTo(ShardSet.EMPTY);
      assertThat(file).exists();
    }
  }

  @Test
  void filesThatAnOverrideLeftOutStayUntilTheOperatorRemovesThem() throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      Path file = fileIn(folder);
      ClusterState state = stateOf(OTHER, List.of(SELF));
      var retired = retired(folder, state, state);
      assertThat(retired.purge(SHARDS).join()).isEqualTo(ShardSet.EMPTY);
      assertThat(retired.problems()).singleElement().asString().contains("an override left out");

      Files.delete(file);

      assertThat(retired.purge(SHARDS).join()).isEqualTo(SHARDS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, FeatureVersion.LATEST})
  void soDoThoseOfAnOverrideThatTheControllersDoNotRemember(int featureVersion) throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      Path file = fileIn(folder);
      Files.delete(folder.overridesOnRecord());
      ClusterState state = stateOf(OTHER, List.of(), featureVersion);
      var retired = retired(folder, state, state);

      assertThat(retired.purge(SHARDS).join()).isEqualTo(ShardSet.EMPTY);
      assertThat(file).exists();
      assertThat(retired.problems()).singleElement().asString().contains("before the upgrade");

      Files.delete(file);

      assertThat(retired.purge(SHARDS).join()).isEqualTo(SHARDS);
      assertThat(retired.problems()).isEmpty();
    }
  }

  @Test
  void andThoseOfAnotherEra() throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      Path file = fileIn(folder);
      ClusterState state = stateOf(OTHER, List.of());
      RetiredData.noteOverridesOnRecord(folder, state.position().era() + 1);

      assertThat(retired(folder, state, state).purge(SHARDS).join()).isEqualTo(ShardSet.EMPTY);
      assertThat(file).exists();
    }
  }

  @Test
  void andThoseOfAnIndexThatTheControllersHaveForgotten() throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      var _ = fileIn(folder);
      Path forgotten = Files.createDirectory(folder.index().resolve("collection-7"));
      ClusterState state = stateOf(OTHER, List.of());

      assertThat(retired(folder, state, state).purge(SHARDS).join()).isEqualTo(ShardSet.EMPTY);
      assertThat(forgotten).exists();
    }
  }

  @Test
  void otherFilesGo() throws IOException {
    try (var folder = new DataFolder(root, SELF)) {
      Path file = fileIn(folder);
      ClusterState state = stateOf(OTHER, List.of());

      assertThat(retired(folder, state, state).purge(SHARDS).join()).isEqualTo(SHARDS);
      assertThat(file).doesNotExist();
    }
  }

  private static Path fileIn(DataFolder folder) throws IOException {
    RetiredData.noteOverridesOnRecord(folder, Position.START.era());
    return Files.createFile(Files.createDirectories(folder.index()).resolve("1.segment"));
  }

  private static ClusterState stateOf(NodeId third, List<NodeId> leftOut) {
    return stateOf(third, leftOut, FeatureVersion.LATEST);
  }

  private static ClusterState stateOf(NodeId third, List<NodeId> leftOut, int featureVersion) {
    var oldest = new Member(OTHER, "", List.of(), "", "", featureVersion);
    List<Seat> seats =
        Stream.of(new NodeId("a"), new NodeId("b"), third)
            .map(node -> new Seat(node, 1, Seat.Status.SERVING, null))
            .toList();
    var groups = new Groups(1, List.of(new Group(SHARDS, 1, seats, null, null, false, leftOut)));
    var collection = new CollectionSpec("archive", SHARDS.size(), Mapping.DEFAULT);
    return new ClusterState(Position.START, collection, false, List.of(oldest), groups);
  }

  private static RetiredData retired(DataFolder folder, ClusterState atHand, ClusterState latest) {
    InvocationHandler answers =
        (_, method, _) ->
            method.getName().equals("read") ? CompletableFuture.completedFuture(latest) : atHand;
    var controllers =
        (Controllers)
            Proxy.newProxyInstance(
                Controllers.class.getClassLoader(), new Class<?>[] {Controllers.class}, answers);
    return new RetiredData(SELF, folder, controllers);
  }
}
