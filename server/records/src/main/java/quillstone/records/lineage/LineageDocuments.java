package quillstone.records.lineage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.control.state.Memberships;
import quillstone.model.document.Change;
import quillstone.model.document.Documents;
import quillstone.model.document.ForwardingDocuments;
import quillstone.model.document.Outcome;
import quillstone.model.document.Outcome.Reason;
import quillstone.model.document.Requester;
import quillstone.model.document.Write;
import quillstone.model.document.WriteTerms;
import quillstone.model.schema.CollectionCatalog;
import quillstone.model.schema.CollectionEntry;

/**
 * A collection's writes and reads, with each takedown carried to the rest of its lineage.
 * Thread-safe.
 *
 * <p>Invariant: an outcome shows a takedown only if the catalog, as known after that has settled,
 * has no member that lacks it. That goes for a read and for a refused write as for the takedown's
 * acknowledgement. A later change of members begins a later view, and its {@link LineageSteward}
 * finds the takedown. {@link RivalReceipts} sees to it that they have the same receipt.
 *
 * @param members gives each collection's own writes and reads
 */
public record LineageDocuments(
    CollectionEntry collection,
    Function<CollectionEntry, Documents> members,
    Supplier<CollectionCatalog> catalogs,
    FinishedTakedowns finished,
    LongSupplier nanos)
    implements ForwardingDocuments {
  private static final String DELETED = "the index was deleted meanwhile";

  @Override
  public CompletableFuture<List<Outcome>> write(List<Write> writes, WriteTerms terms) {
    return spreading(own -> own.write(writes, terms), place -> writes.get(place).id(), terms);
  }

  @Override
  public CompletableFuture<List<Outcome>> get(List<String> ids, long timeoutNanos) {
    return spreading(own -> own.get(ids, timeoutNanos), ids::get, WriteTerms.within(timeoutNanos));
  }

  @Override
  public CompletableFuture<List<Outcome>> getWithoutSources(List<String> ids, long timeoutNanos) {
    return spreading(
        own -> own.getWithoutSources(ids, timeoutNanos), ids::get, WriteTerms.within(timeoutNanos));
  }

  @Override
  public Documents documents() {
    return members.apply(collection);
  }

  private CompletableFuture<List<Outcome>> spreading(
      Function<Documents, CompletableFuture<List<Outcome>>> request,
      IntFunction<String> ids,
      WriteTerms terms) {
    long startNanos = nanos.getAsLong();
    CollectionCatalog before = catalogs.get();
    CompletableFuture<List<Outcome>> call = request.apply(documents());
    return call.thenCompose(
        outcomes -> {
          for (Outcome outcome : outcomes) {
            if (showsTakedown(outcome)) {
              return new Spread(outcomes, ids, terms, startNanos, before).proceed();
            }
          }
          return call;
        });
  }

  static boolean showsTakedown(Outcome outcome) {
    return outcome instanceof Outcome.Refused refused
        ? refused.reason() == Outcome.Reason.TAKEN_DOWN
        : takedownIn(outcome) != null;
  }

  private static @Nullable Change takedownIn(Outcome outcome) {
    if (outcome instanceof Outcome.Written done && done.head().version().takenDown()) {
      return new Change(done.head().key(), done.head().version(), done.receipt());
    }
    return outcome instanceof Outcome.Found(Change read) && read.version().takenDown()
        ? read
        : null;
  }

  /** The write that takes the id down in a collection which may still have its text. */
  static Write reopened(String id, byte[] receipt) {
    return Receipt.parse(receipt).withErased(null).takedown(id);
  }

  /** The takedowns that one call's outcomes show, on their way to the other members. */
  private final class Spread {
    private final List<Outcome> outcomes;
    private final IntFunction<String> ids;
    private final WriteTerms terms;
    private final long startNanos;
    private final Set<Integer> reached = new TreeSet<>(List.of(collection.id()));

    /** By place, the takedowns behind refusals, which come without their receipts. */
    private final Map<Integer, Change> lookedUp = new HashMap<>();

    /** By id and member, the takedowns that members have been seen to hold. */
    private final Map<String, Map<Integer, Change>> held = new HashMap<>();

    /** The ids of the members as they were before the latest requests. */
    private List<Integer> known;

    Spread(
        List<Outcome> outcomes,
        IntFunction<String> ids,
        WriteTerms terms,
        long startNanos,
        CollectionCatalog before) {
      CollectionEntry own = requireNonNullElse(before.ownerOf(collection.id()), collection);
      known =
          Stream.concat(Stream.of(own), lineageOf(own, before).members().stream())
              .map(CollectionEntry::id)
              .toList();
      this.outcomes = new ArrayList<>(outcomes);
      this.ids = ids;
      this.terms = terms;
      this.startNanos = startNanos;
    }

    CompletableFuture<List<Outcome>> proceed() {
      CollectionCatalog catalog = catalogs.get();
      Memberships lineage = lineageIn(catalog);
      List<CollectionEntry> all = lineage.members();
      List<CollectionEntry> heirs = all.stream().filter(each -> !each.isClosing()).toList();
      if (heirs.isEmpty()) {
        return giveUp(places(_ -> true), Reason.INDEX_CHANGED, DELETED);
      }
      if (!new HashSet<>(idsOf(all)).containsAll(known)) {
        // A receipt may have given way to that of the member which has gone.
        reached.clear();
      }
      known = idsOf(all);
      List<CollectionEntry> others =
          all.stream().filter(member -> !reached.contains(member.id())).toList();
      List<Integer> places = places(place -> !isKnownFinished(place, catalog));
      Map<CollectionEntry, List<Write>> replacements =
          others.isEmpty() ? replacements(places, lineage) : Map.of();
      if (places.isEmpty() || (others.isEmpty() && replacements.isEmpty())) {
        return giveUp(places(place -> isKeptByNone(place, heirs)), Reason.INDEX_CHANGED, DELETED);
      }
      long leftNanos = nanosLeft();
      if (others.isEmpty()) {
        return replace(replacements, leftNanos).thenCompose(_ -> proceed());
      }
      if (leftNanos <= 0) {
        return giveUp(places, Reason.NO_MAJORITY, unreached(others.getFirst()));
      }
      List<Integer> unread = places(place -> takedownAt(place) == null);
      return (unread.isEmpty() ? send(places, others) : lookUp(unread, leftNanos))
          .thenCompose(_ -> proceed());
    }

    private Map<CollectionEntry, List<Write>> replacements(
        List<Integer> places, Memberships lineage) {
      var writes = new LinkedHashMap<CollectionEntry, List<Write>>();
      var seen = new HashSet<String>();
      for (int place : places) {
        Map<Integer, Change> theirs = held.get(ids.apply(place));
        if (theirs != null && seen.add(ids.apply(place))) {
          theirs.put(collection.id(), requireNonNull(takedownAt(place)));
          RivalReceipts.replacements(lineage, theirs)
              .forEach(
                  (member, write) ->
                      writes.computeIfAbsent(member, _ -> new ArrayList<>()).add(write));
        }
      }
      return writes;
    }

    /** Whether a write's receipt goes with its collection, since every heir has another. */
    private boolean isKeptByNone(int place, List<CollectionEntry> heirs) {
      if (!(outcomes.get(place) instanceof Outcome.Written own)
          || heirs.stream().anyMatch(heir -> heir.id() == collection.id())) {
        return false;
      }
      Receipt receipt = Receipt.parse(own.receipt()).withErased(null);
      Map<Integer, Change> theirs = held.getOrDefault(ids.apply(place), Map.of());
      return heirs.stream()
          .flatMap(heir -> Stream.ofNullable(theirs.get(heir.id())))
          .noneMatch(kept -> Receipt.parse(kept.body()).withErased(null).equals(receipt));
    }

    private CompletableFuture<Void> replace(
        Map<CollectionEntry, List<Write>> replacements, long leftNanos) {
      var placesById = byId(places(_ -> true));
      return writeToEach(
          List.copyOf(replacements.keySet()),
          member -> requireNonNull(replacements.get(member)),
          (member, theirs) -> {
            List<Write> writes = requireNonNull(replacements.get(member));
            for (int i = 0; i < writes.size(); i++) {
              if (leftNanos <= 0 || !theirs.get(i).isIndexChanged()) {
                noteReceipt(
                    member, requireNonNull(placesById.get(writes.get(i).id())), theirs.get(i));
              }
            }
          });
    }

    private CompletableFuture<Void> writeToEach(
        List<CollectionEntry> targets,
        Function<CollectionEntry, List<Write>> writes,
        BiConsumer<CollectionEntry, List<Outcome>> then) {
      return MemberCalls.toEach(
              targets,
              writes,
              (member, left) ->
                  members
                      .apply(member)
                      .write(
                          left,
                          terms.withTimeout(Math.max(0, nanosLeft())).onBehalfOf(Requester.INSIDE)))
          .thenAccept(
              all ->
                  IntStream.range(0, targets.size())
                      .forEach(i -> then.accept(targets.get(i), all.get(i))));
    }

    private long nanosLeft() {
      return terms.nanosLeftAfter(nanos.getAsLong() - startNanos);
    }

    private void noteReceipt(CollectionEntry member, List<Integer> places, Outcome theirs) {
      Change now = takedownIn(theirs);
      for (int place : places) {
        if (now == null) {
          withdraw(place, Reason.NO_MAJORITY, unreached(member));
        } else if (member.id() != collection.id()) {
          held.computeIfAbsent(now.key().id(), _ -> new HashMap<>()).put(member.id(), now);
        } else if (outcomes.get(place) instanceof Outcome.Written own) {
          outcomes.set(place, new Outcome.Written(now.head(), own.wasLive(), now.body()));
        } else if (outcomes.get(place) instanceof Outcome.Found) {
          outcomes.set(place, new Outcome.Found(now));
        } else if (showsTakedown(outcomes.get(place))) {
          lookedUp.put(place, now);
        }
      }
    }

    private Map<String, List<Integer>> byId(List<Integer> places) {
      var placesById = new LinkedHashMap<String, List<Integer>>();
      places.forEach(
          place -> placesById.computeIfAbsent(ids.apply(place), _ -> new ArrayList<>()).add(place));
      return placesById;
    }

    private List<Integer> places(IntPredicate wanted) {
      return IntStream.range(0, outcomes.size())
          .filter(place -> showsTakedown(outcomes.get(place)) && wanted.test(place))
          .boxed()
          .toList();
    }

    private @Nullable Change takedownAt(int place) {
      return lookedUp.getOrDefault(place, takedownIn(outcomes.get(place)));
    }

    /** One that a client sends again goes everywhere, in case an override has lost it. */
    private boolean isKnownFinished(int place, CollectionCatalog catalog) {
      Change takedown = takedownAt(place);
      return takedown != null
          && !(outcomes.get(place) instanceof Outcome.Written)
          && finished.has(takedown, catalog);
    }

    /** A join may have renamed the lineage, and any member may have gone. */
    private Memberships lineageIn(CollectionCatalog catalog) {
      return known.stream()
          .flatMap(id -> Stream.ofNullable(catalog.ownerOf(id)))
          .findFirst()
          .map(member -> lineageOf(member, catalog))
          .orElse(Memberships.of(List.of()));
    }

    private static Memberships lineageOf(CollectionEntry member, CollectionCatalog catalog) {
      return Memberships.of(catalog.membersOf(member.lineage()));
    }

    private static List<Integer> idsOf(List<CollectionEntry> members) {
      return members.stream().map(CollectionEntry::id).toList();
    }

    private CompletableFuture<Void> lookUp(List<Integer> places, long leftNanos) {
      return documents()
          .getWithoutSources(places.stream().map(ids::apply).toList(), leftNanos)
          .thenAccept(
              read -> {
                for (int i = 0; i < places.size(); i++) {
                  Change takedown = takedownIn(read.get(i));
                  if (takedown != null) {
                    lookedUp.put(places.get(i), takedown);
                  } else if (read.get(i) instanceof Outcome.Refused(Reason reason, String why)) {
                    withdraw(places.get(i), reason, why);
                  } else {
                    withdraw(places.get(i), Reason.NO_MAJORITY, "the id's receipt cannot be read");
                  }
                }
              });
    }

    /** To all at once, so that a member which does not answer keeps it from no other. */
    private CompletableFuture<Void> send(List<Integer> places, List<CollectionEntry> others) {
      List<List<Integer>> sharing = List.copyOf(byId(places).values());
      List<Write> takedowns =
          sharing.stream()
              .map(same -> requireNonNull(takedownAt(same.getFirst())))
              .map(RivalReceipts::copyOf)
              .toList();
      return writeToEach(others, _ -> takedowns, (other, theirs) -> note(other, sharing, theirs));
    }

    private void note(CollectionEntry member, List<List<Integer>> sharing, List<Outcome> theirs) {
      boolean again = theirs.stream().anyMatch(Outcome::isIndexChanged);
      if (!again) {
        reached.add(member.id());
      }
      for (int i = 0; i < sharing.size(); i++) {
        int first = sharing.get(i).getFirst();
        if (!member.isClosing() && foundDocument(theirs.get(i))) {
          outcomes.set(
              first,
              switch (outcomes.get(first)) {
                case Outcome.Written own -> own.asLive();
                case Outcome.Unknown own -> new Outcome.Unknown(own.detail(), true);
                case Outcome other -> other;
              });
        }
        if (!again) {
          noteReceipt(member, sharing.get(i), theirs.get(i));
        }
      }
    }

    private CompletableFuture<List<Outcome>> giveUp(
        List<Integer> places, Reason reason, String why) {
      places.forEach(place -> withdraw(place, reason, why));
      return completedFuture(outcomes);
    }

    private void withdraw(int place, Reason reason, String why) {
      outcomes.set(
          place,
          switch (outcomes.get(place)) {
            case Outcome.Written _, Outcome.Unknown _ ->
                new Outcome.Unknown(why, foundDocument(outcomes.get(place)));
            case Outcome.Found _, Outcome.Refused _ -> new Outcome.Refused(reason, why);
          });
    }

    private static boolean foundDocument(Outcome takedown) {
      return takedown instanceof Outcome.Written done
          ? done.wasLive()
          : takedown instanceof Outcome.Unknown unknown && unknown.wasLive();
    }

    private static String unreached(CollectionEntry member) {
      return "[%s], of the same lineage, did not confirm the takedown in time"
          .formatted(member.name());
    }
  }
}
