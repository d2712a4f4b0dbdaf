package quillstone.index.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import quillstone.model.schema.Archive;
import quillstone.model.wire.Codec;
import quillstone.postings.row.TermDictionary;

/**
 * The rows of one segment of the derived index, as {@link RowsWriter} saved them. It says what a
 * version's terms are, and never that the node holds that version.
 *
 * <p>After the archive and two counts come the terms and then the documents, in compressed blocks.
 * A block of documents is three: their names, and their rows' high and low bytes, which compress
 * better apart.
 */
public record RowsFile(Archive archive, TermDictionary terms, List<Document> documents) {
  public static final String SUFFIX = ".rows";

  static final Codec<Archive> ARCHIVE = Codec.of(Archive.class);

  /** One version, named by its {@link Row#fingerprint}. */
  public record Document(int shard, BytesRef id, long fingerprint, short[] row) {}

  /** Verifies every byte, and then reads them, unless there are too many documents. */
  public static RowsFile read(IndexInput in, int maxDocuments) throws IOException {
    try {
      CodecUtil.checksumEntireFile(in);
      Format.ROWS.readHeader(in);
      Archive archive = ARCHIVE.decode(Row.readBytes(in));
      int documents = in.readVInt();
      if (documents > maxDocuments) {
        throw new IOException("its " + documents + " documents need a larger heap");
      }
      return new RowsFile(archive, readTerms(in, in.readVInt()), readDocuments(in, documents));
    } catch (InternalError e) {
      throw Segment.unreadable(in.toString(), e);
    }
  }

  private static TermDictionary readTerms(DataInput in, int count) throws IOException {
    var terms = new TermDictionary(count);
    while (terms.size() < count) {
      var text = new BytesRef(readBlock(in));
      for (var block = new ByteArrayDataInput(text.bytes); !block.eof(); ) {
        int field = block.readVInt();
        text.length = block.readVInt();
        text.offset = block.getPosition();
        block.skipBytes(text.length);
        int number = terms.size();
        if (terms.add(field, text, TermDictionary.hash(field, text)) != number) {
          throw new CorruptIndexException("a term comes twice", in);
        }
      }
    }
    return terms;
  }

  private static List<Document> readDocuments(DataInput in, int count) throws IOException {
    var documents = new ArrayList<Document>(count);
    while (documents.size() < count) {
      var names = new ByteArrayDataInput(readBlock(in));
      byte[] high = readBlock(in);
      byte[] low = readBlock(in);
      for (int at = 0; !names.eof(); ) {
        short[] row = new short[names.readVInt()];
        for (int i = 0; i < row.length; i++) {
          row[i] = (short) (high[at + i] << Byte.SIZE | (low[at + i] & 0xFF));
        }
        at += row.length;
        documents.add(
            new Document(
                names.readVInt(), new BytesRef(Row.readBytes(names)), names.readLong(), row));
      }
    }
    return documents;
  }

  private static byte[] readBlock(DataInput in) throws IOException {
    return Bodies.unpack(Row.readBytes(in));
  }
}
