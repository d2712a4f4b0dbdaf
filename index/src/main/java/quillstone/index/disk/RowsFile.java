package quillstone.index.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import quillstone.model.schema.Archive;
import quillstone.model.wire.Codec;
import quillstone.postings.row.TermDictionary;
import quillstone.postings.row.TermList;
import quillstone.postings.segment.SavedPostings;

/**
 * The rows of one segment of the derived index, and perhaps its postings, as {@link RowsWriter}
 * saved them. It says what a version's terms are, and never that the node holds that version.
 *
 * <p>After the archive and two counts come the terms, the documents and any postings, in compressed
 * blocks. A run of documents is three: their names, and their rows' high and low bytes, which
 * compress better apart.
 *
 * @param documents null where one was dead already
 */
public record RowsFile(
    Archive archive,
    TermList terms,
    List<@Nullable Document> documents,
    @Nullable SavedPostings postings) {
  public static final String SUFFIX = ".rows";

  static final Codec<Archive> ARCHIVE = Codec.of(Archive.class);

  /** Stands for the length of a dead document's row. */
  static final int BLANK = -1;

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
      return new RowsFile(
          archive, readTerms(in, in.readVInt()), readDocuments(in, documents), readPostings(in));
    } catch (InternalError e) {
      throw Segment.unreadable(in.toString(), e);
    }
  }

  private static TermList readTerms(DataInput in, int count) throws IOException {
    var terms = new TermList(count);
    while (terms.size() < count) {
      var text = new BytesRef(readBlock(in));
      for (var block = new ByteArrayDataInput(text.bytes); !block.eof(); ) {
        int field = block.readVInt();
        text.length = block.readVInt();
        text.offset = block.getPosition();
        block.skipBytes(text.length);
        terms.append(field, text, TermDictionary.hash(field, text));
      }
    }
    return terms;
  }

  private static List<@Nullable Document> readDocuments(DataInput in, int count)
      throws IOException {
    var documents = new ArrayList<@Nullable Document>(count);
    while (documents.size() < count) {
      var names = new ByteArrayDataInput(readBlock(in));
      byte[] high = readBlock(in);
      byte[] low = readBlock(in);
      for (int at = 0; !names.eof(); ) {
        int length = names.readZInt();
        if (length == BLANK) {
          documents.add(null);
        } else {
          short[] row = join(high, low, at, length);
          documents.add(
              new Document(
                  names.readVInt(), new BytesRef(Row.readBytes(names)), names.readLong(), row));
          at += row.length;
        }
      }
    }
    return documents;
  }

  private static short[] join(byte[] high, byte[] low, int from, int length) {
    short[] row = new short[length];
    for (int i = 0; i < length; i++) {
      row[i] = (short) (high[from + i] << Byte.SIZE | (low[from + i] & 0xFF));
    }
    return row;
  }

  private static @Nullable SavedPostings readPostings(IndexInput in) throws IOException {
    var blocks = new ArrayDeque<byte[]>();
    while (in.getFilePointer() < in.length() - CodecUtil.footerLength()) {
      blocks.add(Row.readBytes(in));
    }
    return blocks.isEmpty() ? null : new SavedPostings(() -> Bodies.unpack(blocks.remove()));
  }

  private static byte[] readBlock(DataInput in) throws IOException {
    return Bodies.unpack(Row.readBytes(in));
  }
}
