package quillstone.index.format;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import quillstone.index.io.SectionOutput;

/** Gives each common word of a new segment's field its {@link PairTable}. */
interface PairSource extends AutoCloseable {
  /** Turns to the next word, and gives what its positions must be read through. */
  PositionsWriter.Source start(
      PositionsWriter.Source source, int[] docs, int[] counts, int size, long occurrences);

  /** Writes the pairs of the word at hand, if it is common, and tells its entry where they are. */
  void finish(PostingsWriter writer, SectionOutput out) throws IOException;

  /** Tells a later merge what finding the pairs takes. */
  void writeCosts(DataOutput directory) throws IOException;

  @Override
  void close();
}
