package quillstone.records.backup;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import quillstone.model.document.Change;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.records.listing.Page;

/**
 * A page of a shard, as a backup reads it.
 *
 * @param entries of all its ids, in order
 * @param changed the writes of those whose versions the backup did not know
 * @param leftOut see {@link Origin#leftOut}
 */
public record BackupPage(List<VersionList.Entry> entries, Bundle changed, List<String> leftOut) {
  private static final Codec<Fields> FIELDS = Codec.of(Fields.class);

  private record Fields(
      List<VersionList.Entry> entries, byte[] bundle, @Added(1) List<String> leftOut) {}

  public static BackupPage of(Page page, List<String> leftOut) {
    return new BackupPage(
        Stream.concat(page.changes().stream().map(Change::head), page.known().stream())
            .map(VersionList.Entry::of)
            .sorted(Comparator.comparing(VersionList.Entry::id, VersionList.ID_ORDER))
            .toList(),
        Bundle.of(page),
        leftOut);
  }

  public static BackupPage decode(byte[] bytes) {
    Fields fields = FIELDS.decode(bytes);
    return new BackupPage(fields.entries, Bundle.decode(fields.bundle), fields.leftOut);
  }

  public byte[] encode() {
    return FIELDS.encode(new Fields(entries, changed.encode(), leftOut));
  }
}
