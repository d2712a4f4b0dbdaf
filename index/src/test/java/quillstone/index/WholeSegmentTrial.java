package quillstone.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.Zstd;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import quillstone.bench.workload.StandardCorpus;
import quillstone.model.document.Key;
import quillstone.model.schema.Mapping;
import quillstone.postings.analysis.DocumentAnalyzer;
import quillstone.postings.load.Drafter;
import quillstone.postings.load.Portion;
import quillstone.postings.load.StoredDocuments;
import quillstone.postings.row.FieldNumbers;
import quillstone.postings.segment.Draft;
import quillstone.postings.segment.Label;
import quillstone.postings.segment.PackedSegment;
import quillstone.postings.segment.Totals;

/** What it would cost to store a packed segment whole, mapped or compressed, beside packing it. */
final class WholeSegmentTrial {
  private WholeSegmentTrial() {}

  public static void main(String[] arguments) throws Exception {
    int size = Integer.parseInt(arguments[0]);
    var fields = new FieldNumbers(Mapping.DEFAULT);
    var drafts = new ArrayList<Draft>();
    new Drafter(new DocumentAnalyzer(Mapping.DEFAULT), Long.MAX_VALUE, Long.MAX_VALUE)
        .draft(List.of(new Portion(new Generated(size), 0, size)), drafts::add);
    for (int run = Integer.getInteger("packs", 4); run > 0; run--) {
      long start = System.nanoTime();
      try (PackedSegment segment = drafts.getFirst().pack(fields, Totals.none(fields.size()))) {
        System.out.printf(
            "packing: %.2f us, %d bytes%n", micros(start, size), segment.bytesUsed() / size);
        if (run == 1 && arguments.length > 1) {
          store("rows", (MemorySegment) field(field(segment, "rows"), "memory"), size);
          store("terms", (MemorySegment) field(field(segment, "terms"), "memory"), size);
          parts(field(segment, "terms"), size);
        }
      }
    }
  }

  private static void store(String name, MemorySegment memory, int size) throws Exception {
    Path file = Files.createTempFile("trial", "");
    try (var channel = FileChannel.open(file, READ, WRITE);
        var arena = Arena.ofConfined()) {
      channel.write(memory.asByteBuffer());
      long start = System.nanoTime();
      var mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      new CRC32().update(mapped.asByteBuffer());
      System.out.printf(
          "%s mapped: %d bytes, %.2f us%n", name, channel.size() / size, micros(start, size));
    }
    Files.delete(file);
    var blocks = new ArrayList<byte[]>();
    long start = System.nanoTime();
    for (long at = 0; at < memory.byteSize(); at += 1 << 20) {
      long length = Math.min(1 << 20, memory.byteSize() - at);
      blocks.add(Zstd.compress(memory.asSlice(at, length).toArray(JAVA_BYTE), 1));
    }
    double saving = micros(start, size);
    start = System.nanoTime();
    byte[] plain = new byte[1 << 20];
    blocks.forEach(block -> Zstd.decompress(plain, block));
    System.out.printf(
        "%s compressed: %d bytes, %.2f us to save, %.2f to read%n",
        name,
        blocks.stream().mapToLong(block -> block.length).sum() / size,
        saving,
        micros(start, size));
  }

  private static void parts(Object terms, int size) throws Exception {
    var memory = (MemorySegment) field(terms, "memory");
    long slots = (int) field(terms, "slots");
    int count = (int) field(terms, "terms");
    long[] lists = new long[20];
    long[] dense = new long[20];
    long entries = 0;
    for (int term = 0; term < count; term++) {
      int holders = memory.get(JAVA_INT, 4L * memory.get(JAVA_INT, 8 * slots + 4L * term)) >>> 8;
      int share = 31 - Integer.numberOfLeadingZeros(size / holders);
      dense[share] += holders >= size / 16 ? size : 0;
      lists[share] += holders >= size / 16 ? 0 : 4L * holders;
      entries += holders;
    }
    System.out.printf("%.1f terms and %d postings a document%n", 1.0 * count / size, entries / size);
    for (int share = 0; share < lists.length; share++) {
      System.out.printf(
          "in 1 of %d: dense %d, lists %d%n", 1 << share, dense[share] / size, lists[share] / size);
    }
  }

  private static double micros(long start, int size) {
    return (System.nanoTime() - start) / 1e3 / size;
  }

  private static Object field(Object of, String name) throws Exception {
    var field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(of);
  }

  private record Generated(int size, StandardCorpus corpus) implements StoredDocuments {
    Generated(int size) {
      this(size, new StandardCorpus(1));
    }

    @Override
    public boolean isWanted(int document) {
      return true;
    }

    @Override
    public Label label(int document) {
      return Label.of(new Key(0, "d" + document), new byte[0]);
    }

    @Override
    public byte[] source(int document) {
      return corpus.source(document, 0);
    }
  }
}
