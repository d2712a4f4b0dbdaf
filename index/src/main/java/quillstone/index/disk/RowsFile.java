package quillstone.index.disk;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOConsumer;
import quillstone.model.schema.Archive;
import quillstone.model.wire.Codec;
import quillstone.postings.row.TermDictionary;
import quillstone.postings.row.TermList;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.SavedPostings;

/**
 * The rows of one segment of the derived index, and perhaps its postings, as {@link RowsWriter}
 * saved them. It says what a version's terms are, and never that the node holds that version.
 *
 * <p>After the archive and a few counts come the terms, the documents and any postings, in
 * compressed blocks. A run of documents is three: their names, and their rows' high and low bytes,
 * which compress better apart.
 */
public final class RowsFile implements Closeable {
  public static final String SUFFIX = ".rows";

  static final Codec<Archive> ARCHIVE = Codec.of(Archive.class);

  /** Stands for the length of a dead document's row. */
  static final int BLANK = -1;

  /** One version, named by its {@link Row#fingerprint}. */
  public record Document(int shard, BytesRef id, long fingerprint, short[] row) {}

  private final IndexInput in;
  private final Archive archive;
  private final int size;
  private final long rowBytes;
  private final boolean hasPostings;
  private final TermList terms;

  /** Verifies every byte, and reads up to the documents. Only the calling thread may go on. */
  RowsFile(IndexInput in) throws IOException {
    this.in = in;
    try {
      CodecUtil.checksumEntireFile(in);
    } catch (InternalError e) {
      throw Segment.unreadable(in.toString(), e);
    }
    Format.ROWS.readHeader(in);
    archive = ARCHIVE.decode(Row.readBytes(in));
    size = in.readVInt();
    rowBytes = in.readVLong();
    hasPostings = in.readByte() != 0;
    terms = readTerms(in, in.readVInt());
  }

  public boolean hasPostings() {
    return hasPostings;
  }

  /** An empty draft. Packing it reads the rest of the file, so the documents must come first. */
  public Draft draft() {
    return new Draft(terms, hasPostings ? new SavedPostings(this::nextBlock) : null, rowBytes);
  }

  /** Reads the documents in order. */
  public void read(IOConsumer<Document> onDocument, Runnable onBlank) throws IOException {
    for (int done = 0; done < size; ) {
      var names = new ByteArrayDataInput(readBlock(in));
      byte[] high = readBlock(in);
      byte[] low = readBlock(in);
      for (int at = 0; !names.eof(); done++) {
        int length = names.readZInt();
        if (length == BLANK) {
          onBlank.run();
        } else {
          short[] row = join(high, low, at, length);
          at += length;
          onDocument.accept(
              new Document(
                  names.readVInt(), new BytesRef(Row.readBytes(names)), names.readLong(), row));
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  Archive archive() {
    return archive;
  }

  /** Blanks included. */
  int size() {
    return size;
  }

  TermList terms() {
    return terms;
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

  private static short[] join(byte[] high, byte[] low, int from, int length) {
    short[] row = new short[length];
    for (int i = 0; i < length; i++) {
      row[i] = (short) (high[from + i] << Byte.SIZE | (low[from + i] & 0xFF));
    }
    return row;
  }

  private byte[] nextBlock() {
    try {
      return readBlock(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] readBlock(DataInput in) throws IOException {
    return Bodies.unpack(Row.readBytes(in));
  }
}
