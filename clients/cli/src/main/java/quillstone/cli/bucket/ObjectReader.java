package quillstone.cli.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Reads an object, and goes on where a connection was cut: the library retries only until a body
 * begins. Owned by one thread.
 *
 * <p>A restore checks a whole object first, and reads it again to use it. So a later read hands out
 * a block only if that is as the first read found it.
 */
final class ObjectReader extends InputStream {
  /** Their checksums take 16 MB of heap for each terabyte. */
  private static final int BLOCK_BYTES = 256 << 10;

  private final ObjectStore store;
  private final Location.InBucket object;
  private final String tag;
  private final long length;
  private final int[] sums;
  private final boolean isFirst;
  private final ByteBuffer block;
  private ResponseInputStream<GetObjectResponse> body;
  private long fetched;

  ObjectReader(ObjectStore store, Location.InBucket object) throws IOException {
    this.store = store;
    this.object = object;
    body =
        store.call(object, s3 -> s3.getObject(it -> it.bucket(object.bucket()).key(object.key())));
    GetObjectResponse head = body.response();
    if (head.contentLength() == null || head.eTag() == null) {
      body.abort();
      throw new IOException(object + ": the answer has no length or tag, so it is not a store's");
    }
    tag = head.eTag();
    length = head.contentLength();
    int[] known = store.blockSumsOf(object);
    isFirst = known == null;
    int blocks = Math.toIntExact(Math.ceilDiv(length, BLOCK_BYTES));
    sums = known == null ? new int[blocks] : known;
    if (sums.length != blocks) {
      body.abort();
      throw changed();
    }
    block = ByteBuffer.allocate((int) Math.min(length, BLOCK_BYTES)).limit(0);
  }

  /** Tells this content from any that replaces it. */
  String tag() {
    return tag;
  }

  @Override
  public int read() throws IOException {
    return fill() ? block.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int wanted) throws IOException {
    if (wanted == 0 || !fill()) {
      return wanted == 0 ? 0 : -1;
    }
    int count = Math.min(wanted, block.remaining());
    block.get(into, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    if (fetched < length) {
      body.abort(); // Closing would first read all the rest.
    } else {
      body.close();
    }
  }

  private boolean fill() throws IOException {
    if (block.hasRemaining() || fetched == length) {
      return block.hasRemaining();
    }
    int number = (int) (fetched / BLOCK_BYTES);
    int size = (int) Math.min(BLOCK_BYTES, length - fetched);
    fetch(size);
    var sum = new CRC32C();
    sum.update(block.array(), 0, size);
    if (isFirst) {
      sums[number] = (int) sum.getValue();
      if (fetched == length) {
        store.keepBlockSums(object, sums);
      }
    } else if (sums[number] != (int) sum.getValue()) {
      throw changed();
    }
    block.clear().limit(size);
    return true;
  }

  private void fetch(int size) throws IOException {
    for (int have = 0, failures = 0; have < size; ) {
      int count;
      try {
        count = body.read(block.array(), have, size - have);
      } catch (IOException | SdkException _) {
        count = -1;
      }
      if (count < 0) {
        reconnect(++failures);
      } else {
        have += count;
        fetched += count;
        failures = 0;
      }
    }
  }

  private void reconnect(int failures) throws IOException {
    body.abort();
    if (failures == ObjectStore.ATTEMPTS) {
      throw new IOException(object + ": the store keeps breaking off at byte " + fetched);
    }
    try {
      Thread.sleep(ObjectStore.PAUSES.computeDelay(failures));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    String rest = "bytes=" + fetched + "-";
    body =
        store.call(
            object,
            s3 -> s3.getObject(it -> it.bucket(object.bucket()).key(object.key()).range(rest)));
    if (!tag.equals(body.response().eTag())
        || !Long.valueOf(length - fetched).equals(body.response().contentLength())) {
      throw changed();
    }
  }

  private IOException changed() {
    return new IOException(object + " has changed, or was damaged on its way: run this again");
  }
}
