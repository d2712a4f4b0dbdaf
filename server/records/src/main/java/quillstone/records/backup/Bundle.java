package quillstone.records.backup;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Write;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;
import quillstone.model.wire.MalformedException;
import quillstone.model.wire.WireReader;
import quillstone.model.wire.WireWriter;
import quillstone.records.listing.Page;

/**
 * A page of a shard, as it travels and as it is stored.
 *
 * @param last whether the shard ends here. If not, it goes on after the last write's id.
 */
public record Bundle(List<Write> writes, boolean last) {
  private static final int FORMAT = 1;

  /** The same layout, for one with routings. An earlier release would drop those in silence. */
  private static final int ROUTED_FORMAT = 2;

  private static final Codec<Fields> FIELDS = Codec.of(Fields.class);
  private static final Codec<Bundle> VERSIONED = Codec.of(Bundle::write, Bundle::read);

  private record Fields(List<Entry> entries, boolean last) {}

  /** What a backup keeps of a write. Its epoch, stamp and ballot mean nothing in another shard. */
  private record Entry(
      Action action,
      String id,
      long externalVersion,
      byte[] body,
      @Added(1) int fields,
      @Added(2) @Nullable String routing,
      @Added(3) boolean unrouted) {
    static Entry of(Write write) {
      return new Entry(
          write.action(),
          write.id(),
          write.externalVersion(),
          write.body(),
          write.fields(),
          write.routing(),
          write.isUnrouted());
    }

    Write toWrite() {
      return new Write(action, id, externalVersion, body)
          .withFields(fields)
          .withRouting(routing)
          .forAnyRouting(!unrouted);
    }
  }

  public static Bundle of(Page page) {
    return new Bundle(page.changes().stream().map(Bundle::writeOf).toList(), page.next() == null);
  }

  public static Write writeOf(Change change) {
    return Write.copying(change, change.version().external()).withFields(change.version().fields());
  }

  /** Tells what a backup keeps of this write from what it keeps of any other. */
  public static long digest(Write write) {
    return UUID.nameUUIDFromBytes(new Bundle(List.of(write), true).encode())
        .getLeastSignificantBits();
  }

  /** Throws {@link MalformedException} if the bytes are no bundle of this format. */
  public static Bundle decode(byte[] bytes) {
    return VERSIONED.decode(bytes);
  }

  public byte[] encode() {
    return VERSIONED.encode(this);
  }

  public long count(Action action) {
    return writes.stream().filter(write -> write.action() == action).count();
  }

  public boolean hasRoutings() {
    return writes.stream().anyMatch(write -> write.routing() != null);
  }

  private static void write(WireWriter out, Bundle bundle) {
    out.number(bundle.hasRoutings() ? ROUTED_FORMAT : FORMAT);
    FIELDS.write(out, new Fields(bundle.writes.stream().map(Entry::of).toList(), bundle.last));
  }

  private static Bundle read(WireReader in) {
    long format = in.number();
    if (format != FORMAT && format != ROUTED_FORMAT) {
      throw new MalformedException(
          "it is in format "
              + format
              + ", and this program reads only formats up to "
              + ROUTED_FORMAT);
    }
    Fields fields = FIELDS.read(in);
    return new Bundle(fields.entries.stream().map(Entry::toWrite).toList(), fields.last);
  }
}
