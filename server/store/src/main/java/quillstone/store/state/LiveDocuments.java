package quillstone.store.state;

import java.util.List;
import quillstone.index.format.DocOrder;
import quillstone.index.io.OwnedSections;
import quillstone.index.segment.SegmentView;
import quillstone.model.schema.Mapping;
import quillstone.store.disk.SegmentFileWriter;
import quillstone.store.disk.SegmentFiles;
import quillstone.store.disk.VersionSource;

/** The live documents of some sources, opened and numbered for one new segment. */
public final class LiveDocuments implements AutoCloseable {
  private final List<VersionSource> origins;
  private final Mapping mapping;
  private final OwnedSections copies;
  private final DocOrder order;

  /** Each source must have an index. */
  public LiveDocuments(List<MaskedSource> sources, SegmentFiles folder) {
    origins = sources.stream().map(MaskedSource::source).toList();
    mapping = folder.mapping();
    copies = new OwnedSections(folder.pool());
    try {
      order =
          new DocOrder(sources.stream().map(this::viewOf).toList(), _ -> true).sortedFor(mapping);
    } catch (RuntimeException | Error e) {
      copies.close();
      throw e;
    }
  }

  public SegmentFileWriter.Content content() {
    return SegmentFileWriter.documents(mapping, order, origins);
  }

  DocOrder order() {
    return order;
  }

  @Override
  public void close() {
    copies.close();
  }

  private SegmentView viewOf(MaskedSource source) {
    return source.isFile()
        ? new SegmentView(source.file().copyOfIndex(copies), source.deletions())
        : source.view();
  }
}
