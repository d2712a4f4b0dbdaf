package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.cli.records.IdList.Entry;
import quillstone.model.schema.Json;

/**
 * The entries of an {@link IdList}, in order. Only a list of more than one batch needs a temporary
 * file. All are added before any is taken.
 */
final class EntryQueue implements Closeable {
  /** Some 100,000 short receipts. They take a few times as much heap. */
  static final int BATCH_BYTES = 16 << 20;

  private static final ObjectMapper JSON = new ObjectMapper(Json.FACTORY.copy());

  private final int batchBytes;
  private List<Entry> first = new ArrayList<>();
  private long bytes;
  private @Nullable FileChannel file;
  private OutputStream out = OutputStream.nullOutputStream();
  private @Nullable MappingIterator<JsonNode> rest;

  EntryQueue(int batchBytes) {
    this.batchBytes = batchBytes;
  }

  void add(Entry entry) throws IOException {
    ArrayNode row = JSON.createArrayNode();
    row.add(entry.id()).add(entry.reason()).add(entry.doubt()).add(entry.place());
    Receipt receipt = entry.receipt();
    row.add(receipt == null ? null : receipt.takedown(entry.id()).body());
    byte[] written = JSON.writeValueAsBytes(row);
    bytes += written.length;
    if (bytes <= batchBytes || first.isEmpty()) {
      first.add(entry);
      return;
    }
    if (file == null) {
      file = ScratchFolder.namelessFileIn(ScratchFolder.ofTheSystem());
      out = new BufferedOutputStream(Channels.newOutputStream(file));
    }
    out.write(written);
  }

  /** The next batch, which is empty once all have been taken. */
  List<Entry> take() throws IOException {
    List<Entry> batch = first;
    first = new ArrayList<>();
    if (!batch.isEmpty() || file == null) {
      return batch;
    }
    if (rest == null) {
      out.flush();
      var parser = JSON.createParser(Channels.newInputStream(file.position(0)));
      rest = JSON.readerFor(JsonNode.class).readValues(parser);
    }
    long endBytes = rest.getCurrentLocation().getByteOffset() + batchBytes;
    while (rest.getCurrentLocation().getByteOffset() < endBytes && rest.hasNextValue()) {
      JsonNode row = rest.nextValue();
      batch.add(
          new Entry(
              row.get(0).asText(),
              row.get(1).textValue(),
              row.get(2).textValue(),
              row.get(4).isNull() ? null : Receipt.parse(row.get(4).binaryValue()),
              row.get(3).asText()));
    }
    return batch;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(rest, file);
  }
}
