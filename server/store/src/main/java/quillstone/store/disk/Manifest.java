package quillstone.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import quillstone.index.io.CorruptSectionException;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Head;
import quillstone.model.schema.CollectionSpec;
import quillstone.model.schema.Mapping;
import quillstone.model.wire.Added;
import quillstone.model.wire.Codec;

/**
 * The commit point of all of a node's shards. A segment that it does not name is garbage.
 *
 * @param held the shards that are whole
 * @param damage null on a sound node
 * @param unindexed the puts that the segments may have without their terms
 */
public record Manifest(
    CollectionSpec collection,
    ShardSet held,
    List<Entry> segments,
    @Added(1) @Nullable Damage damage,
    @Added(2) List<Head> unindexed) {
  public static final String NAME = "manifest";

  /**
   * It differs from 6 only in that rows may have the last two flags of {@link VersionCodec}. None
   * does before an upgrade has ended, so segments keep their version, and can move to older nodes.
   */
  public static final int VERSION = 7;

  /** It has the same shape, and names only segments that 6880e6d3 can read. */
  private static final int OLDEST_VERSION = 4;

  private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

  /** Every version has the same frame, so that each release can name the version of any other. */
  private static final byte[] MAGIC = HexFormat.of().parseHex("3fd76c1712");

  private static final byte[] KIND = "QuillstoneManifest".getBytes(UTF_8);
  private static final long FOOTER = 0xC02893E8L << Integer.SIZE;
  private static final int HEADER_BYTES = MAGIC.length + KIND.length + Integer.BYTES;
  private static final int FOOTER_BYTES = 2 * Long.BYTES;

  /**
   * One segment.
   *
   * @param shards those whose versions in it count: it may have some of shards since dropped
   * @param dead its superseded documents, as {@link BitSet#toByteArray} gives them
   * @param deadSinceMillis when the first of its content died, or 0
   */
  public record Entry(
      String file, long identity, ShardSet shards, byte[] dead, long deadSinceMillis) {
    /** The identity of a file that was found without a manifest. */
    public static final long UNKNOWN = Long.MIN_VALUE;

    public Entry without(ShardSet others) {
      return new Entry(file, identity, shards.minus(others), dead, deadSinceMillis);
    }

    public boolean isIdentity(long found) {
      return identity == UNKNOWN || identity == found;
    }
  }

  /**
   * What is kept of damaged shards.
   *
   * @param incomplete the shards that lack something, whose versions in the segments count too
   * @param files segments that are out of the index, each with the shards that may still need it
   * @param unaccounted the shards that may lack more than those files have. Null says that of all
   *     that are named here
   */
  public record Damage(
      ShardSet incomplete, List<Entry> files, @Added(1) @Nullable ShardSet unaccounted) {
    public static final Damage NONE = new Damage(ShardSet.EMPTY, List.of(), ShardSet.EMPTY);

    public ShardSet mayLackMore() {
      return unaccounted != null
          ? unaccounted
          : incomplete.union(ShardSet.unionOf(files, Entry::shards));
    }
  }

  public Manifest {
    boolean sound =
        damage == null
            || (damage.files().isEmpty()
                && damage.incomplete().union(damage.mayLackMore()).isEmpty());
    damage = sound ? null : damage;
  }

  /** A manifest of any version, whose checksum is right. */
  public record Frame(int version, ByteBuffer content) {
    /** Null if the folder has no manifest. Throws {@link CorruptSectionException} for damage. */
    public static @Nullable Frame read(IndexFolder folder) throws IOException {
      byte[] bytes;
      try {
        bytes = Files.readAllBytes(folder.path().resolve(NAME));
      } catch (NoSuchFileException _) {
        return null;
      }
      var file = ByteBuffer.wrap(bytes);
      int length = bytes.length - HEADER_BYTES - FOOTER_BYTES;
      if (length < 0 || file.getLong(bytes.length - Long.BYTES) != checksum(bytes)) {
        throw new CorruptSectionException("the manifest fails its checksum");
      }
      return new Frame(file.getInt(HEADER_BYTES - Integer.BYTES), file.slice(HEADER_BYTES, length));
    }
  }

  public static Manifest of(Frame frame) throws IOException {
    if (frame.version() < OLDEST_VERSION || frame.version() > VERSION) {
      throw new UnknownVersionException("the index's manifest", frame.version(), VERSION);
    }
    return CODEC.decode(frame.content());
  }

  /** Durably replaces the manifest. The segments that it names must have been synced. */
  public void write(IndexFolder folder) throws IOException {
    byte[] content = CODEC.encode(this);
    var file = ByteBuffer.allocate(HEADER_BYTES + content.length + FOOTER_BYTES);
    file.put(MAGIC).put(KIND).putInt(VERSION).put(content).putLong(FOOTER);
    file.putLong(checksum(file.array()));
    // The segments' names must be durable before a manifest that needs them can be.
    folder.syncNames();
    folder.replace(NAME, file.array());
  }

  /** Refuses a folder that was made for another archive. Either may know of more added fields. */
  public static void requireSame(CollectionSpec stored, CollectionSpec wanted, IndexFolder folder)
      throws IOException {
    Mapping own = stored.mapping();
    if (!stored.isSameCollectionAs(wanted)
        || !(own.continues(wanted.mapping()) || wanted.mapping().continues(own))) {
      throw new IOException(
          "%s was made for %s, and cannot serve %s".formatted(folder.path(), stored, wanted));
    }
  }

  private static long checksum(byte[] file) {
    var crc = new CRC32();
    crc.update(file, 0, file.length - Long.BYTES);
    return crc.getValue();
  }
}
