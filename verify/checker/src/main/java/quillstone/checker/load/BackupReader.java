package quillstone.checker.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quillstone.checker.history.Search;

/**
 * A backup promises what a search does. So it is recorded as searches for every key, which begin
 * before it does and are answered by a cluster that was restored from it.
 */
public final class BackupReader {
  private static final String VIA = "a restored cluster";

  private final Clients clients;
  private final List<Predicate<Endpoint>> begun = new ArrayList<>();

  /** Create it before the backup begins. */
  BackupReader(Clients clients, int keys) {
    this.clients = clients;
    for (int first = 0; first < keys; first += Search.WIDE) {
      var search = clients.beginSearch(VIA, List.of(Search.ofWholeBlock(first)));
      begun.add(restored -> search.apply(restored).getFirst().status() == 200);
    }
  }

  /** The restored cluster must also have every takedown up to now. */
  public void beforeExport() {
    var listing = clients.beginListing(VIA);
    begun.add(restored -> listing.apply(restored).whole());
  }

  /** Returns whether the restored cluster answered everything. */
  public boolean readFrom(Endpoint restored) {
    return begun.stream().filter(request -> !request.test(restored)).toList().isEmpty();
  }
}
