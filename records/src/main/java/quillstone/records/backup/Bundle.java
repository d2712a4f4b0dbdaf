package quillstone.records.backup;

import java.util.List;
import quillstone.model.document.Action;
import quillstone.model.document.Write;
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
  private static final Codec<Bundle> FIELDS = Codec.of(Bundle.class);
  private static final Codec<Bundle> VERSIONED = Codec.of(Bundle::write, Bundle::read);

  public static Bundle of(Page page) {
    return new Bundle(
        page.changes().stream()
            .map(c -> new Write(c.action(), c.key().id(), c.version().external(), c.body()))
            .toList(),
        page.next() == null);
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

  private static void write(WireWriter out, Bundle bundle) {
    out.number(FORMAT);
    FIELDS.write(out, bundle);
  }

  private static Bundle read(WireReader in) {
    long format = in.number();
    if (format != FORMAT) {
      throw new MalformedException(
          "it is in format " + format + ", and this program reads only format " + FORMAT);
    }
    return FIELDS.read(in);
  }
}
