package quillstone.records.jobs;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.Outcome;

/** Where a copy reads its originals. It blocks. */
public interface DocumentSource {
  /**
   * Gives those of the ids that are to be copied, which must not be kept afterwards. Those that
   * need another try are added to the obstacles.
   */
  void read(
      List<String> ids,
      Retries retries,
      Map<String, Outcome> obstacles,
      Consumer<Map<String, Change>> use);

  /** One that gives every id, outside any job. */
  static DocumentSource of(Supplier<Documents> documents) {
    return (ids, retries, obstacles, use) ->
        use.accept(Retries.found(ids, documents.get().get(ids, retries.leftNanos()), obstacles));
  }
}
