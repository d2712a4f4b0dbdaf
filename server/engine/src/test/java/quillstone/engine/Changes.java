package quillstone.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;

/** Makes changes, each stamped above the one before. */
final class Changes {
  final CollectionSpec collection;
  private long clock;

  Changes(int shardCount) {
    collection = new CollectionSpec("archive", shardCount, Mapping.DEFAULT);
  }

  Change put(String id, String body) {
    return putJson(id, "{\"body\":\"" + body + "\"}");
  }

  Change putJson(String id, String json) {
    return change(id, false, json);
  }

  /** Puts of the ids d0, d1 and so on. */
  List<Change> puts(int count, String body) {
    return IntStream.range(0, count).mapToObj(i -> put("d" + i, body)).toList();
  }

  Change delete(String id) {
    return change(id, false, "");
  }

  Change takedown(String id) {
    return change(id, true, "{}");
  }

  private synchronized Change change(String id, boolean takenDown, String body) {
    var version = new Version(takenDown, 0, new Stamp(1, ++clock, 0));
    return new Change(Key.of(id, collection.shardCount()), version, body.getBytes(UTF_8));
  }
}
