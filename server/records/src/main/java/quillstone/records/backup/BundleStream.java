package quillstone.records.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Write;

/** Bundles in a file: a Zstandard stream in which each follows its length. */
public final class BundleStream {
  static final int COMPRESSION_LEVEL = 1;

  private BundleStream() {}

  /** Gathers writes into bundles. Owned by one thread. */
  public static final class Writer implements AutoCloseable {
    private final DataOutputStream out;
    private final int enoughWrites;
    private final int enoughBytes;
    private final List<Write> writes = new ArrayList<>();
    private long bytes;

    public Writer(OutputStream file, int enoughWrites, int enoughBytes) throws IOException {
      out = new DataOutputStream(new ZstdOutputStream(file, COMPRESSION_LEVEL));
      this.enoughWrites = enoughWrites;
      this.enoughBytes = enoughBytes;
    }

    public void add(Write write) throws IOException {
      if (writes.size() >= enoughWrites || bytes >= enoughBytes) {
        flush(/* last= */ false);
      }
      writes.add(write);
      bytes += write.body().length;
    }

    public void finish() throws IOException {
      flush(/* last= */ true);
    }

    @Override
    public void close() throws IOException {
      out.close();
    }

    private void flush(boolean last) throws IOException {
      byte[] bundle = new Bundle(writes, last).encode();
      out.writeInt(bundle.length);
      out.write(bundle);
      writes.clear();
      bytes = 0;
    }
  }

  /** Reads a file that is known to be sound. Thread-safe. */
  public static final class Reader implements Closeable {
    private final DataInputStream in;
    private boolean ended;

    public Reader(InputStream file) throws IOException {
      in = new DataInputStream(new ZstdInputStream(file));
    }

    /** Null after the last. */
    public synchronized @Nullable Bundle next() throws IOException {
      if (ended) {
        return null;
      }
      Bundle bundle = Bundle.decode(in.readNBytes(in.readInt()));
      ended = bundle.last();
      return bundle;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
