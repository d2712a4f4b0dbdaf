package quillstone.system.sequences;

import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import quillstone.system.harness.Http.Reply;
import quillstone.system.sequences.SwapStep.Write;
import quillstone.system.sequences.SwapStep.Write.Verb;

/**
 * The only writer of some ids, through the clients' name. Each must show its last acknowledged
 * write, or a later one whose outcome is unknown.
 */
final class NameClient {
  static final int IDS = 24;

  private static final long ABSENT = 0;

  private static final class Document {
    final Set<Long> possible = new HashSet<>(Set.of(ABSENT));
    boolean mayBeTakenDown;
    boolean takenDown;
  }

  private final Namespace namespace;
  private final int firstId;
  private final Map<Integer, Document> documents = new TreeMap<>();
  private long writes;

  NameClient(Namespace namespace, int firstId) {
    this.namespace = namespace;
    this.firstId = firstId;
  }

  /** Reads before it writes, since the write would hide a loss. */
  void step(Random random) {
    int id = firstId + random.nextInt(IDS);
    JsonNode read = namespace.send("GET /@live/_doc/" + id, "").json();
    if (read.has("found")) {
      see(id, read.at("/_source/n").asLong(ABSENT), "a GET");
    }
    Verb verb =
        random.nextInt(100) == 0
            ? Verb.TAKEDOWN
            : Scenario.pick(random, List.of(Verb.PUT, Verb.PUT, Verb.UPDATE, Verb.DELETE));
    send(new Write(verb, id, ++writes));
  }

  private void send(Write write) {
    Reply reply = namespace.send(write.call(), write.body());
    Document document = document(write.id());
    boolean acknowledged = reply.status() < 300;
    if (acknowledged) {
      document.possible.clear();
    }
    if (acknowledged || reply.status() == 500) {
      document.possible.add(write.removes() ? ABSENT : write.n());
      document.mayBeTakenDown |= write.verb() == Verb.TAKEDOWN;
      document.takenDown |= write.verb() == Verb.TAKEDOWN && acknowledged;
    }
    if (acknowledged && !write.removes()) {
      see(write.id(), write.n(), "an acknowledgement");
    } else if (reply.status() == 410 && !document.mayBeTakenDown) {
      fail("%s got 410, and nobody took it down", write);
    }
  }

  /** Takes what each index serves, and the one that has the name. */
  void check(Map<String, Map<Integer, Long>> served, String holder) {
    documents.forEach(
        (id, document) -> {
          for (String index : document.takenDown ? served.keySet() : Set.of(holder)) {
            see(id, served.getOrDefault(index, Map.of()).getOrDefault(id, ABSENT), index);
          }
        });
  }

  private void see(int id, long n, String witness) {
    Document document = document(id);
    if (n != ABSENT && document.takenDown) {
      fail("%s shows %d, which was taken down", witness, id);
    } else if (!document.possible.contains(n) && !(n == ABSENT && document.mayBeTakenDown)) {
      fail("a write is lost: %s shows %d at %d, not in %s", witness, id, n, document.possible);
    }
  }

  private Document document(int id) {
    return documents.computeIfAbsent(id, _ -> new Document());
  }
}
