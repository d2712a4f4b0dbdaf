package quillstone.microbench;

import java.nio.file.Path;
import quillstone.bench.workload.Corpus;
import quillstone.model.document.Key;
import quillstone.model.schema.Archive;
import quillstone.model.schema.Mapping;

/**
 * The documents of one node, and the number of shards that they are in.
 *
 * @param folder keeps their indexes between runs
 */
record Workload(Corpus corpus, int documents, int shards, Path folder) {
  Archive archive() {
    return new Archive("benchmark", shards, Mapping.DEFAULT);
  }

  Key key(int number) {
    return Key.of(Corpus.id(number), shards);
  }

  byte[] source(int number) {
    return corpus.source(number, 0);
  }
}
