package quillstone.simulation.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.document.Change;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.search.Answer;
import quillstone.model.search.Search;

/**
 * Checks each answer as it is given, and throws {@link Promise.Broken} at the first wrong one. The
 * methods named for requests are called as the request starts, and return the judge of its answer.
 */
public final class Oracle {
  private final int shardCount;
  private final boolean countsExistence;
  private final Map<String, History> histories = new LinkedHashMap<>();
  private ShardSet awaitingCopies = ShardSet.EMPTY;
  private long moment;

  /** What was safe at one moment. */
  public final class Floors {
    private final Map<String, Version> byId = new LinkedHashMap<>();
    private final long taken = moment;

    private Floors() {
      histories.forEach((id, history) -> byId.put(id, history.floor()));
    }

    /** Checks that a replica of these shards holds all that was safe. */
    public void checkHeld(
        Promise promise, Supplier<String> replica, ShardSet shards, Function<Key, Change> held) {
      Key key = firstLacking(shards, held);
      if (key != null) {
        throw promise.broken(
            replica.get()
                + " holds "
                + Describe.change(held.apply(key))
                + ", below "
                + of(key.id()));
      }
    }

    public boolean areHeld(ShardSet shards, Function<Key, Change> held) {
      return firstLacking(shards, held) == null;
    }

    private @Nullable Key firstLacking(ShardSet shards, Function<Key, Change> held) {
      for (String id : byId.keySet()) {
        Key key = history(id).key();
        if (shards.contains(key.shard()) && of(id).isAbove(held.apply(key).version())) {
          return key;
        }
      }
      return null;
    }

    private Version of(String id) {
      return history(id).wasOverriddenAfter(taken)
          ? Version.NONE
          : byId.getOrDefault(id, Version.NONE);
    }
  }

  /** "Created" and "deleted" are exact only once an upgrade is over. */
  public Oracle(int shardCount, boolean countsExistence) {
    this.countsExistence = countsExistence;
    this.shardCount = shardCount;
  }

  public Floors floors() {
    return new Floors();
  }

  /**
   * The operator has given up what these shards had. From here on only later answers bind, but
   * whatever comes back must still keep its order against them.
   */
  public void overridden(ShardSet shards) {
    moment++;
    histories.values().stream()
        .filter(history -> shards.contains(history.key().shard()))
        .forEach(history -> history.overridden(moment));
  }

  /** Names the shards in which a write without a version outranks every external one. */
  public void setAwaitingCopies(ShardSet shards) {
    awaitingCopies = shards;
    histories
        .values()
        .forEach(history -> history.setAwaitingCopies(shards.contains(history.key().shard())));
  }

  /** A change has reached some replica, from where it may spread. */
  public void stored(Change change) {
    history(change.key().id()).saw(change);
  }

  /** A coordinator has sent a change, which a replica may accept and yet never put in its store. */
  public void sent(Change change) {
    history(change.key().id()).sent(change);
  }

  /** The body of every put of the id that was ever sent. */
  public List<byte[]> textsOf(String id) {
    return history(id).texts();
  }

  /** Each put needs a body of its own, from {@link Filing}. */
  public Consumer<List<Outcome>> write(List<Write> writes) {
    moment++;
    var attempts = new ArrayList<Attempt>();
    for (Write write : writes) {
      attempts.add(history(write.id()).begin(write, moment, attempts.size()));
    }
    return outcomes -> {
      moment++;
      for (int i = 0; i < writes.size(); i++) {
        attempts.get(i).end(moment, outcomes.get(i));
      }
      attempts.forEach(attempt -> history(attempt.write.id()).judge(attempt));
      attempts.forEach(attempt -> history(attempt.write.id()).checkAuthors());
    };
  }

  public Consumer<List<Outcome>> get(List<String> ids) {
    Floors floors = floors();
    return outcomes -> {
      for (int i = 0; i < ids.size(); i++) {
        String id = ids.get(i);
        if (outcomes.get(i) instanceof Outcome.Found(Change change)) {
          history(id).found(change, floors.of(id), floors.taken);
        }
      }
    };
  }

  /** The search must fetch sources, and ask for {@link Filing#WORD} or for everything. */
  public Consumer<Answer> search(Search search) {
    Floors floors = floors();
    return answer -> {
      if (answer instanceof Answer.Found found) {
        var visible = new LinkedHashMap<String, Collection<Change>>();
        histories.forEach(
            (id, history) -> {
              if (found.coverage().covered().contains(history.key().shard())) {
                visible.put(id, history.searchableFrom(floors.of(id), floors.taken));
              }
            });
        new SearchCheck(search, visible).check(found.ranked());
      }
    };
  }

  private History history(String id) {
    return histories.computeIfAbsent(id, this::newHistory);
  }

  private History newHistory(String id) {
    var history = new History(Key.of(id, shardCount), countsExistence);
    history.setAwaitingCopies(awaitingCopies.contains(history.key().shard()));
    return history;
  }
}
