package quillstone.records.scrolls;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.api.search.ScrollLists;
import quillstone.model.cluster.FeatureVersion;
import quillstone.model.cluster.Member;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.model.runtime.Loop;
import quillstone.model.runtime.Network;
import quillstone.records.scrolls.Messages.Ask;
import quillstone.records.scrolls.Messages.Reply;

/** A coordinator's way to the {@link ListKeeper}s. Owned by the loop. */
public final class SharedScrollLists implements ScrollLists {
  private static final int KEEPERS = 3;
  private static final long RESEND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Once one keeper has a list, so long is waited for a second. */
  private static final long SECOND_COPY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Loop loop;
  private final Network.Port<Ask> port;
  private final Supplier<List<Member>> members;
  private final Path workFolder;
  private final Map<Long, CompletableFuture<@Nullable Reply>> calls = new HashMap<>();

  private SharedScrollLists(
      Loop loop, Network network, Supplier<List<Member>> members, Path workFolder) {
    this.loop = loop;
    this.port = network.port(Messages.ASK);
    this.members = members;
    this.workFolder = workFolder;
  }

  public static ScrollLists start(
      Loop loop, Network network, Supplier<List<Member>> members, Path workFolder) {
    var lists = new SharedScrollLists(loop, network, members, workFolder);
    network.listen(Messages.REPLY, loop, (_, reply) -> lists.end(reply.call(), reply));
    return lists;
  }

  @Override
  public Path workFolder() {
    return workFolder;
  }

  @Override
  public CompletableFuture<Handle> keep(long token, Pieces pieces, long stallNanos) {
    var upload = new Upload(pieces, stallNanos);
    loop.execute(() -> upload.start(new Handle(token, chooseKeepers())));
    return upload.result;
  }

  /** It asks every keeper, so that a lost one costs no time, and the others' copies stay in use. */
  @Override
  public CompletableFuture<List<String>> read(Handle list, int from, int count, long timeoutNanos) {
    var result = new CompletableFuture<List<String>>();
    long deadlineNanos = loop.nanos() + timeoutNanos;
    loop.execute(
        () -> {
          var replies = new ArrayList<CompletableFuture<@Nullable Reply>>();
          for (NodeId keeper : keepersOf(list)) {
            replies.add(
                call(
                        keeper,
                        call -> new Ask.Read(call, list.token(), from, count),
                        () -> result.isDone() ? 0 : deadlineNanos - loop.nanos())
                    .whenComplete(
                        (reply, _) -> {
                          if (reply != null && !reply.ids().isEmpty()) {
                            result.complete(reply.ids());
                          }
                        }));
          }
          var _ =
              CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                  .thenRun(
                      () -> {
                        if (!result.isDone()) {
                          boolean silent = replies.stream().anyMatch(reply -> reply.join() == null);
                          result.completeExceptionally(
                              silent ? ScrollLists.outOfReach() : ScrollLists.lost());
                        }
                      });
        });
    return result;
  }

  @Override
  public void drop(Handle list) {
    keepersOf(list).forEach(keeper -> port.send(keeper, new Ask.Drop(list.token())));
  }

  private Stream<Member> candidates() {
    return members.get().stream()
        .filter(member -> member.has(Role.DATA))
        .filter(member -> member.featureVersion() >= FeatureVersion.SCROLL_LISTS);
  }

  private List<NodeId> chooseKeepers() {
    var all = new ArrayList<>(candidates().toList());
    Collections.shuffle(all, loop.random());
    return Member.acrossRacks(all, Member::rack).stream().limit(KEEPERS).map(Member::id).toList();
  }

  /** The handle is a client's word, so only members are asked. */
  private List<NodeId> keepersOf(Handle list) {
    Set<NodeId> named = list.keepers().stream().limit(KEEPERS).collect(Collectors.toSet());
    return candidates().map(Member::id).filter(named::contains).toList();
  }

  /** Gives the reply, or null once no time is left. */
  private CompletableFuture<@Nullable Reply> call(
      NodeId keeper, LongFunction<Ask> request, LongSupplier leftNanos) {
    long call = loop.random().nextLong();
    var reply = new CompletableFuture<@Nullable Reply>();
    calls.put(call, reply);
    send(keeper, call, request.apply(call), leftNanos);
    return reply;
  }

  private void send(NodeId keeper, long call, Ask ask, LongSupplier leftNanos) {
    long left = leftNanos.getAsLong();
    if (left <= 0) {
      end(call, null);
    } else if (calls.containsKey(call)) {
      port.send(keeper, ask);
      loop.schedule(Math.min(left, RESEND_NANOS), () -> send(keeper, call, ask, leftNanos));
    }
  }

  private void end(long call, @Nullable Reply reply) {
    CompletableFuture<@Nullable Reply> waiting = calls.remove(call);
    if (waiting != null) {
      waiting.complete(reply);
    }
  }

  /** Sends one list to its keepers, a piece at a time to each, for as long as that takes them. */
  private final class Upload {
    final CompletableFuture<Handle> result = new CompletableFuture<>();
    private final Pieces pieces;
    private final long stallNanos;
    private int running;
    private int copies;

    Upload(Pieces pieces, long stallNanos) {
      this.pieces = pieces;
      this.stallNanos = stallNanos;
    }

    void start(Handle list) {
      running = list.keepers().size();
      if (running == 0) {
        settle(list);
      }
      list.keepers().forEach(keeper -> sendFrom(0, keeper, list));
    }

    private void sendFrom(int number, NodeId keeper, Handle list) {
      if (number == pieces.count()) {
        end(list, true);
        return;
      }
      long deadlineNanos = loop.nanos() + stallNanos;
      loop.when(
          pieces
              .get(number)
              .thenComposeAsync(
                  piece ->
                      call(
                          keeper,
                          call -> new Ask.Keep(call, list.token(), number, piece),
                          () -> deadlineNanos - loop.nanos()),
                  loop),
          reply -> {
            if (reply != null && reply.done()) {
              sendFrom(number + 1, keeper, list);
            } else {
              end(list, false);
            }
          },
          _ -> end(list, false));
    }

    private void end(Handle list, boolean copied) {
      copies += copied ? 1 : 0;
      running--;
      settle(list);
    }

    private void settle(Handle list) {
      if (running == 0) {
        pieces.close();
      }
      if (copies == 0 && running == 0) {
        drop(list);
        result.completeExceptionally(ScrollLists.notKept());
      } else if (copies > 1 || running == 0) {
        result.complete(list);
      } else if (copies == 1) {
        loop.schedule(SECOND_COPY_NANOS, () -> result.complete(list));
      }
    }
  }
}
