package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.LinkedHashMap;
import java.util.StringJoiner;
import quillstone.index.io.BlockPool;
import quillstone.index.io.ByteSource;
import quillstone.index.io.CorruptSectionException;
import quillstone.index.segment.FieldIndex;
import quillstone.index.segment.Postings;
import quillstone.index.segment.TermCursor;
import quillstone.model.runtime.DiskGate;
import quillstone.model.schema.Mapping;

/** Shows what can be read out of an index's folder, to prove that an erased text is gone. */
public final class DecodedFiles {
  private DecodedFiles() {}

  /**
   * Every file's raw bytes, and every body, term, keyword and pair (as "of+the") of every segment,
   * masked or not. It may run beside the node, and needs heap for all of that text.
   */
  public static String text(Path folder) throws IOException {
    var text = new StringJoiner("\n");
    // Unlike a stream of files, a visitor gets past one that is removed meanwhile.
    Files.walkFileTree(
        folder,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            try {
              add(file, Files.readAllBytes(file), text);
            } catch (NoSuchFileException _) {
              // Removed meanwhile.
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (!(failure instanceof NoSuchFileException)) {
              throw failure;
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return text.toString();
  }

  private static void add(Path path, byte[] bytes, StringJoiner text) throws IOException {
    text.add(new String(bytes, UTF_8));
    String name = path.getFileName().toString();
    if (!SegmentFiles.isSegment(name)) {
      return;
    }
    Path parent = path.getParent();
    var folder = new IndexFolder(parent, DiskGate.OPEN, IndexFolder.deviceOf(parent));
    Mapping mapping = Manifest.of(Manifest.Frame.read(folder)).collection().mapping();
    SegmentFile file;
    try {
      file =
          new SegmentFile(
              name,
              () -> ByteSource.of(MemorySegment.ofArray(bytes)),
              mapping,
              new BlockPool(Long.MAX_VALUE),
              _ -> {});
    } catch (CorruptSectionException _) {
      // A file that is still being written cannot be decoded yet.
      return;
    }
    for (StoredVersion version :
        file.cursor(Listing.ALL, new VersionKey(0, new byte[0])).take(Integer.MAX_VALUE)) {
      text.add(new String(version.body(), UTF_8));
    }
    for (int field = 0; file.index() != null && field < mapping.fields().size(); field++) {
      if (mapping.fields().get(field).type().isTextual() && file.index().field(field) != null) {
        addTerms(file.index().field(field), text);
      }
    }
    file.close();
  }

  private static void addTerms(FieldIndex field, StringJoiner text) {
    var common = new LinkedHashMap<String, Postings>();
    for (TermCursor terms = field.sortedTerms(); terms.next(); ) {
      String term = terms.term().utf8ToString();
      text.add(term);
      if (field.isCommon(terms.postings())) {
        common.put(term, terms.postings());
      }
    }
    for (var first : common.entrySet()) {
      for (var second : common.entrySet()) {
        if (field.pair(first.getValue(), second.getValue()) != null) {
          text.add(first.getKey() + "+" + second.getKey());
        }
      }
    }
  }
}
