package quillstone.cli.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The small objects beside one, by which commands say that they are about to write it. */
record Claims(ObjectStore store, Location.InBucket object) {
  private static final Pattern REST = Pattern.compile("([0-9a-f-]{36})-([0-9]{6})-[0-9a-f]{8}");

  /**
   * One command's claim, which no other command makes.
   *
   * @param author the mark of the writer whose content it is to
   * @param rank higher for each command that has taken over
   * @param made null unless a listing has said
   */
  record Claim(Location.InBucket place, String author, int rank, @Nullable Instant made) {
    boolean is(Claim other) {
      return place.equals(other.place);
    }

    /** Of all that write the same content, only the last reports success. */
    boolean yieldsTo(Claim other) {
      return author.equals(other.author) && place.key().compareTo(other.place.key()) < 0;
    }

    boolean precedes(Claim other, Duration by) {
      return made != null && other.made != null && made.plus(by).isBefore(other.made);
    }
  }

  Claim firstOf(String author) {
    return claim(author, 0);
  }

  Claim after(Claim earlier) {
    return claim(earlier.author, earlier.rank + 1);
  }

  /** Where conditions may be tried out. */
  Location.InBucket trial() {
    return object.sibling(stem() + "trial");
  }

  boolean isNameOfOne(String name) {
    return name.startsWith(stem());
  }

  /** The content must not be empty. */
  void make(Claim claim, byte[] content) throws IOException {
    put(claim.place, content);
  }

  /** In order of author and rank. */
  List<Claim> list() throws IOException {
    String prefix = object.sibling(stem()).key();
    var found = new ArrayList<Claim>();
    for (S3Object each : store.list(object, prefix)) {
      Matcher rest = REST.matcher(each.key().substring(prefix.length()));
      if (rest.matches() && !Long.valueOf(0).equals(each.size())) {
        found.add(
            new Claim(
                new Location.InBucket(object.bucket(), each.key()),
                rest.group(1),
                Integer.parseInt(rest.group(2)),
                each.lastModified()));
      }
    }
    found.sort(Comparator.comparing(claim -> claim.place.key()));
    return found;
  }

  /** Empty if it has been released. */
  byte[] contentOf(Claim claim) throws IOException {
    try (var reader = new ObjectReader(store, claim.place)) {
      return reader.readAllBytes();
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  /** A key that may not delete leaves it empty. One that stays only makes another command wait. */
  void release(Location.InBucket place) {
    try {
      store.delete(place);
    } catch (IOException _) {
      try {
        put(place, new byte[0]);
      } catch (IOException _) {
        // The next command's message names it.
      }
    }
  }

  private void put(Location.InBucket place, byte[] content) throws IOException {
    try (var writer = ObjectWriter.of(store, place, content)) {
      writer.commit();
    }
  }

  private Claim claim(String author, int rank) {
    String name =
        String.format(
            Locale.ROOT, "%s%s-%06d-%s", stem(), author, rank, shortened(UUID.randomUUID()));
    return new Claim(object.sibling(name), author, rank, null);
  }

  /** Its length does not depend on the object's name, so any key leaves room for it. */
  private String stem() {
    return ".claim-" + shortened(UUID.nameUUIDFromBytes(object.name().getBytes(UTF_8))) + "-";
  }

  private static String shortened(UUID id) {
    return id.toString().substring(0, 8);
  }
}
