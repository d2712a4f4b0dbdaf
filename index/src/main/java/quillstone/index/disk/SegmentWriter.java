package quillstone.index.disk;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import quillstone.index.disk.Contents.Extent;

/** Writes a segment's file. Lucene builds its part in a scratch directory, which is then packed. */
final class SegmentWriter {
  static final String SCRATCH_SUFFIX = ".scratch";

  /** With bodies smaller than this, the scratch directory is in the heap. */
  private static final long MAX_BYTES_IN_HEAP = 16 << 20;

  private SegmentWriter() {}

  /**
   * @param rows the live documents of the readers, in order, and then any deletion records
   */
  static void write(IndexFolder folder, String name, List<Held> rows, List<CodecReader> readers)
      throws IOException {
    try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
      Format.SEGMENT.writeHeader(out);
      long rowTable = new RowTableWriter(rows, out).write();
      Map<String, Extent> luceneFiles;
      if (readers.stream().allMatch(reader -> reader.numDocs() == 0)) {
        luceneFiles = Map.of();
      } else if (rowTable <= MAX_BYTES_IN_HEAP) {
        luceneFiles = pack(readers, new ByteBuffersDirectory(), out);
      } else {
        IndexFolder scratch = folder.subfolder(name + SCRATCH_SUFFIX);
        try {
          luceneFiles = pack(readers, withoutSync(scratch), out);
        } finally {
          IOUtils.rm(folder.getDirectory().resolve(name + SCRATCH_SUFFIX));
        }
      }
      new Contents(rows.size(), rowTable, luceneFiles).write(out);
      CodecUtil.writeFooter(out);
    }
  }

  private static Map<String, Extent> pack(
      List<CodecReader> readers, Directory scratch, IndexOutput out) throws IOException {
    var config =
        new IndexWriterConfig(null)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setMergeScheduler(new SerialMergeScheduler())
            .setUseCompoundFile(false)
            .setCommitOnClose(false);
    try (scratch;
        var writer = new IndexWriter(scratch, config)) {
      writer.addIndexes(readers.toArray(CodecReader[]::new));
      writer.commit();
      var extents = new LinkedHashMap<String, Extent>();
      for (String name : scratch.listAll()) {
        if (!name.equals(IndexWriter.WRITE_LOCK_NAME)) {
          try (IndexInput in = scratch.openInput(name, IOContext.READONCE)) {
            extents.put(name, new Extent(out.alignFilePointer(Long.BYTES), in.length()));
            out.copyBytes(in, in.length());
          }
        }
      }
      return extents;
    }
  }

  private static Directory withoutSync(Directory scratch) {
    return new FilterDirectory(scratch) {
      @Override
      public void sync(Collection<String> names) {}

      @Override
      public void syncMetaData() {}
    };
  }
}
