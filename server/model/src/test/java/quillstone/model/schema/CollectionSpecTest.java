package quillstone.model.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.wire.Codec;

class CollectionSpecTest {
  private static final CollectionSpec NEWS = new CollectionSpec("news", 12, Mapping.DEFAULT);
  private static final CollectionSpec FILINGS =
      new CollectionSpec("filings", 5, Mapping.DEFAULT, 12);
  private static final List<String> IDS = IntStream.range(0, 200).mapToObj(i -> "d" + i).toList();

  @Test
  void aKeysShardNamesItsCollection() {
    assertThat(ShardSet.of(IDS, id -> NEWS.keyOf(id).shard()))
        .isEqualTo(NEWS.shards())
        .hasToString("0-11");
    assertThat(ShardSet.of(IDS, id -> FILINGS.keyOf(id).shard()))
        .isEqualTo(FILINGS.shards())
        .hasToString("12-16");
  }

  @Test
  void aLaterCollectionIsStoredWithItsShards() {
    Codec<CollectionSpec> codec = Codec.of(CollectionSpec.class);

    assertThat(codec.decode(codec.encode(FILINGS))).isEqualTo(FILINGS);
  }

  @Test
  void theFirstCollectionsKeysAreThoseOfStoredData() {
    assertThat(IDS).allMatch(id -> NEWS.keyOf(id).equals(Key.of(id, 12)));
  }

  @Test
  void aCollectionMustFitTheNumbersThatAreLeft() {
    assertThatThrownBy(() -> new CollectionSpec("late", 5, Mapping.DEFAULT, ShardSet.END - 4))
        .hasMessageContaining("number cannot be");
  }
}
