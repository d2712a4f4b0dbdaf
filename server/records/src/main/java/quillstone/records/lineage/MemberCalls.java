package quillstone.records.lineage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import quillstone.model.document.Outcome;
import quillstone.model.schema.CollectionEntry;

/**
 * Reads or writes in several members of a lineage at once. Together the calls may need more memory
 * than their coordinator allows, and it would then refuse the same ones at every try. So what is
 * refused for want of room is sent again, for as long as each round gets something through.
 */
public final class MemberCalls<T> {
  /** Their outcomes are all held until the last has come: about 2 MB of receipts. */
  private static final int MOST_READS = 2000;

  private static final Outcome UNSENT = new Outcome.Refused(Outcome.Reason.OVERLOADED, "unsent");

  private final List<CollectionEntry> members;
  private final List<List<T>> items;
  private final BiFunction<CollectionEntry, List<T>, CompletableFuture<List<Outcome>>> call;
  private final List<List<Outcome>> outcomes = new ArrayList<>();

  private MemberCalls(
      List<CollectionEntry> members,
      List<List<T>> items,
      BiFunction<CollectionEntry, List<T>, CompletableFuture<List<Outcome>>> call) {
    this.members = members;
    this.items = items;
    this.call = call;
    items.forEach(each -> outcomes.add(new ArrayList<>(Collections.nCopies(each.size(), UNSENT))));
  }

  /**
   * Gives each member's outcomes, in the order of the members and of their items.
   *
   * @param call may be made on any thread
   */
  public static <T> CompletableFuture<List<List<Outcome>>> toEach(
      List<CollectionEntry> members,
      Function<CollectionEntry, List<T>> items,
      BiFunction<CollectionEntry, List<T>, CompletableFuture<List<Outcome>>> call) {
    return new MemberCalls<>(members, members.stream().map(items).toList(), call).round();
  }

  /** How many ids to read from all those members in one go, if it is to be no more than so many. */
  public static int idsPerRead(List<CollectionEntry> members, int most) {
    return Math.clamp(MOST_READS / members.size(), 1, most);
  }

  private CompletableFuture<List<List<Outcome>>> round() {
    long before = countRefused();
    return CompletableFuture.allOf(
            IntStream.range(0, members.size())
                .mapToObj(this::sendRefused)
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> {
              long left = countRefused();
              return left == 0 || left == before ? completedFuture(outcomes) : round();
            });
  }

  private CompletableFuture<Void> sendRefused(int member) {
    List<Outcome> own = outcomes.get(member);
    int[] places = IntStream.range(0, own.size()).filter(i -> lackedRoom(own.get(i))).toArray();
    if (places.length == 0) {
      return completedFuture(null);
    }
    return call.apply(
            members.get(member), IntStream.of(places).mapToObj(items.get(member)::get).toList())
        .thenAccept(
            theirs ->
                IntStream.range(0, places.length).forEach(i -> own.set(places[i], theirs.get(i))));
  }

  private long countRefused() {
    return outcomes.stream().flatMap(List::stream).filter(MemberCalls::lackedRoom).count();
  }

  private static boolean lackedRoom(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        && refused.reason() == Outcome.Reason.OVERLOADED;
  }
}
