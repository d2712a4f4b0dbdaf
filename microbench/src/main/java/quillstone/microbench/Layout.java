package quillstone.microbench;

import java.util.stream.LongStream;
import quillstone.bench.workload.Corpus;
import quillstone.model.document.Key;

/** A corpus dealt out over shards in turn, of which this node holds the first few. */
record Layout(Corpus corpus, long documents, int shards, int held) {
  Key key(long number) {
    return new Key((int) (number % shards), Corpus.id(number));
  }

  LongStream numbersIn(int shard) {
    return LongStream.iterate(shard, number -> number < documents, number -> number + shards);
  }
}
