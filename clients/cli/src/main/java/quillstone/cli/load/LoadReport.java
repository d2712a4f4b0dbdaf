package quillstone.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongByteHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import quillstone.cli.client.BulkSender.Earlier;
import quillstone.cli.client.Tally;
import quillstone.cli.text.Terminal;

/**
 * Counts each record once, by what is true of it at the end. One is <em>loaded</em> only if it is
 * still the document of its id, and a word finds it. Thread-safe.
 */
final class LoadReport {
  private static final int MAX_NAMED = 20;

  /** An id takes up to 36 bytes while the table grows. Later ones pass for stored documents. */
  private static final long MAX_IDS = Math.min(Runtime.getRuntime().maxMemory() / 72, 1 << 29);

  private static final byte LOADED = 1;
  private static final byte WORDLESS = 2;

  private final Tally tally;
  private final Supplier<List<String>> textPaths;
  private final LongByteHashMap fateByIdHash = new LongByteHashMap();
  private final Set<String> unindexed = new LinkedHashSet<>();
  private long loaded;
  private long wordless;
  private long overwritten;
  private long replacing;
  private long repeated;
  private int namedWordless;

  LoadReport(Tally tally, Supplier<List<String>> textPaths) {
    this.tally = tally;
    this.textPaths = textPaths;
  }

  /** Notes an acknowledged put, and whether its id had a document. */
  synchronized void stored(String place, String id, MappingFit.Words words, Earlier before) {
    long hash = StringHelper.murmurhash3_x64_128(new BytesRef(id.getBytes(UTF_8)))[0];
    byte earlier = fateByIdHash.get(hash);
    if (earlier != 0) {
      count(earlier, -1);
      if (++overwritten <= MAX_NAMED) {
        say(place + ": overwrites an earlier record with the id [" + id + "]");
      }
    } else if (before == Earlier.DOCUMENT) {
      replacing++;
    } else if (before == Earlier.UNKNOWN) {
      repeated++;
    }
    byte fate = words.findable() ? LOADED : WORDLESS;
    count(fate, 1);
    if (earlier != 0 || fateByIdHash.size() < MAX_IDS) {
      fateByIdHash.put(hash, fate);
    }
    words.unindexed().stream().filter(_ -> unindexed.size() < MAX_NAMED).forEach(unindexed::add);
    if (!words.findable() && namedWordless < MAX_NAMED) {
      namedWordless++;
      say(
          place
              + ": no word finds this document, which has none in "
              + textPaths.get()
              + (words.unindexed().isEmpty() ? "" : ". Not indexed: " + words.unindexed()));
    }
  }

  /** Whether the files' fields are not the collection's, so that nothing can be found. */
  synchronized boolean missedAllText() {
    return loaded == 0 && !unindexed.isEmpty();
  }

  synchronized void print() {
    if (!unindexed.isEmpty()) {
      say(
          "the mapping lacks the fields %s, so they are stored but cannot be searched: rename them, or create the collection with --mapping"
              .formatted(unindexed));
    }
    System.out.println(
        tally.summary()
            + counted(", %,d stored with no word to find them by", wordless)
            + counted(", %,d overwritten by later records with their ids", overwritten)
            + counted("; %,d replaced documents that were there", replacing)
            + counted(
                "; %,d had to be sent again, so it is not known whether their ids were new",
                repeated));
  }

  private void count(byte fate, int change) {
    if (fate == LOADED) {
      loaded += change;
      tally.done(change);
    } else {
      wordless += change;
    }
  }

  private static String counted(String form, long count) {
    return count == 0 ? "" : form.formatted(count);
  }

  private static void say(String line) {
    System.err.println(Terminal.safe(line));
  }
}
