package quillstone.index.search;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.index.disk.Held;
import quillstone.index.disk.Mask;
import quillstone.index.disk.RowTable;
import quillstone.index.disk.Segment;
import quillstone.index.state.Place;
import quillstone.index.state.Recent;
import quillstone.index.state.Snapshot;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Key;
import quillstone.model.search.HitOrder;

/** Documents that Lucene can search in one pass: a segment, or recent changes of many shards. */
sealed interface Leaf {
  LeafReader reader();

  /** The documents that are current and in the job's shards, or null if all are. */
  @Nullable Bits accepted();

  int shardOf(int document);

  Held held(int document);

  /** Tells which documents have an id that is not above this one. */
  RowTable.Test idsThrough(BytesRef id) throws IOException;

  /** The documents with these keys, in order. Some may not be accepted. */
  int[] documents(Map<Integer, List<Key>> keysByShard) throws IOException;

  record OnDisk(int shard, LeafReader reader, Segment segment, Mask mask) implements Leaf {
    @Override
    public @Nullable Bits accepted() {
      return mask.count() == 0 ? null : mask.visible(reader.maxDoc());
    }

    @Override
    public int shardOf(int document) {
      return shard;
    }

    @Override
    public Held held(int document) {
      return segment.rows().get(document);
    }

    @Override
    public RowTable.Test idsThrough(BytesRef id) throws IOException {
      return segment.rows().idsThrough(id);
    }

    @Override
    public int[] documents(Map<Integer, List<Key>> keysByShard) throws IOException {
      var documents = IntStream.builder();
      for (Key key : keysByShard.getOrDefault(shard, List.of())) {
        int row = segment.documentOf(new BytesRef(key.id()));
        if (row != RowTable.ABSENT) {
          documents.add(row);
        }
      }
      return documents.build().sorted().toArray();
    }
  }

  record InMemory(Snapshot snapshot, Recent.View view, ShardSet shards) implements Leaf, Bits {
    @Override
    public LeafReader reader() {
      return view.reader();
    }

    @Override
    public Bits accepted() {
      return this;
    }

    @Override
    public boolean get(int document) {
      return view.shows(document, shards);
    }

    @Override
    public int length() {
      return view.reader().maxDoc();
    }

    @Override
    public int shardOf(int document) {
      return view.entry(document).key().shard();
    }

    @Override
    public Held held(int document) {
      return view.entry(document);
    }

    @Override
    public RowTable.Test idsThrough(BytesRef id) {
      String text = id.utf8ToString();
      return document -> HitOrder.compareText(view.entry(document).key().id(), text) <= 0;
    }

    @Override
    public int[] documents(Map<Integer, List<Key>> keysByShard) throws IOException {
      var documents = IntStream.builder();
      for (int shard : shards) {
        for (Key key : keysByShard.getOrDefault(shard, List.of())) {
          if (snapshot.locate(key) instanceof Place.InMemory place && view.has(place.held())) {
            documents.add(place.held().document());
          }
        }
      }
      return documents.build().sorted().toArray();
    }
  }
}
