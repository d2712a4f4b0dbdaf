package quillstone.index.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.StringJoiner;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDataInput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import quillstone.postings.row.TermList;

/** Shows what can be read out of an index's folder, to prove that an erased text is gone. */
public final class DecodedFiles {
  private DecodedFiles() {}

  /**
   * Every file's raw bytes, and every body, term and keyword of every segment, masked or not, and
   * every saved term. It may run beside the node, and needs heap for all of that text.
   */
  public static String text(Path folder) throws IOException {
    var text = new StringJoiner("\n");
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        try {
          add(file.getFileName().toString(), Files.readAllBytes(file), text);
        } catch (NoSuchFileException _) {
          // Removed meanwhile.
        }
      }
    }
    return text.toString();
  }

  private static void add(String name, byte[] bytes, StringJoiner text) throws IOException {
    text.add(new String(bytes, UTF_8));
    var file =
        new ByteBuffersIndexInput(new ByteBuffersDataInput(List.of(ByteBuffer.wrap(bytes))), name);
    if (name.endsWith(RowsFile.SUFFIX) && isComplete(file)) {
      TermList terms = new RowsFile(file).terms();
      for (int term = 0; term < terms.size(); term++) {
        text.add(terms.textOf(term, new BytesRef()).utf8ToString());
      }
    }
    if (!Segments.isSegment(name) || !isComplete(file)) {
      return;
    }
    try (var segment = new Segment(0, name, file, _ -> {})) {
      for (int row = 0; row < segment.rows().size(); row++) {
        text.add(new String(segment.rows().get(row).body(), UTF_8));
      }
      LeafReader reader = segment.reader();
      if (reader != null) {
        for (FieldInfo field : reader.getFieldInfos()) {
          add(Terms.getTerms(reader, field.name).iterator(), text);
          if (field.getDocValuesType() == DocValuesType.SORTED_SET) {
            add(DocValues.getSortedSet(reader, field.name).termsEnum(), text);
          }
        }
      }
    }
  }

  private static void add(TermsEnum terms, StringJoiner text) throws IOException {
    for (BytesRef term; (term = terms.next()) != null; ) {
      text.add(term.utf8ToString());
    }
  }

  /** A file that is still being written cannot be decoded yet. */
  private static boolean isComplete(IndexInput file) throws IOException {
    try {
      CodecUtil.checksumEntireFile(file);
      return true;
    } catch (CorruptIndexException _) {
      return false;
    }
  }
}
