package quillstone.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.schema.Standby;

/** Keeps an index's takedowns at a second site. */
@Command(
    name = "standby",
    description = "Keeps an index's takedowns in another cluster, so that they outlive this one.",
    subcommands = {
      StandbyCommand.Add.class,
      StandbyCommand.Status.class,
      StandbyCommand.Remove.class,
      StandbyCommand.Fence.class
    })
public final class StandbyCommand {
  static final String STATUS = "/_standby";

  private static final Duration POLL = Duration.ofMillis(200);

  /** Whether a takedown's answer waits for the standby. */
  enum Mode {
    REQUIRED,
    ASYNC
  }

  @Command(
      name = "add",
      sortOptions = false,
      description =
          "Adds a standby, or changes the one of this name. It returns once that has the earlier takedowns.")
  static final class Add implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "What to call it, such as site-b.")
    String name = "";

    @Option(
        names = "--to",
        split = ",",
        paramLabel = "URL",
        description = "The second site's coordinators. Without it, the standby keeps its link.")
    @Nullable List<URI> to;

    @Mixin final SecondSite site = new SecondSite();

    @Option(
        names = "--link-key-file",
        paramLabel = "FILE",
        description =
            "Holds the second site's key, of the scope takedown, that this cluster keeps.")
    @Nullable Path linkKeyFile;

    @Option(
        names = "--takedowns",
        paramLabel = "required|async",
        description = "With async, a takedown is acknowledged before the standby has it.")
    Mode mode = Mode.REQUIRED;

    @Mixin final Connection connection = new Connection();

    @Override
    public Integer call() throws IOException, InterruptedException {
      ObjectNode body = object().put("takedowns", mode.name().toLowerCase(Locale.ROOT));
      try (var session = new Session(connection, /* mayBeDeleted= */ true)) {
        if (to == null) {
          if (site.certificate != null || site.apiKeyFile != null || linkKeyFile != null) {
            throw new IllegalArgumentException("to change the link, give all of it, with --to");
          }
          session.insist(write("PUT", pathOf(session, name), body));
        } else {
          JsonNode status = session.insist(Request.read(STATUS)).json();
          List<JsonNode> present = find(status, session.collection(), name);
          for (JsonNode each : present.isEmpty() ? List.<JsonNode>of(object()) : present) {
            link(session, status, each.path("link"), site.at(to), site.link(to, linkKeyFile), body);
          }
        }
        if (to != null || mode == Mode.REQUIRED) {
          awaitReady(session);
        }
        System.out.println(
            mode == Mode.REQUIRED
                ? "%s has every takedown of %s, and gets each new one before it is acknowledged."
                    .formatted(name, session.collection())
                : "Takedowns of %s do not wait for %s, so the latest can be lost with this site."
                    .formatted(session.collection(), name));
      }
      return 0;
    }

    private void link(
        Session session,
        JsonNode status,
        JsonNode present,
        Connection there,
        ObjectNode link,
        ObjectNode body)
        throws IOException, InterruptedException {
      String cluster = status.required("cluster_uuid").asText();
      try (Client second = there.open()) {
        String theirs =
            Connection.expectOk(Patience.ask(second, STATUS)).required("cluster_uuid").asText();
        if (theirs.equals(cluster)) {
          throw new IOException("--to leads to this very cluster, and a standby must be another");
        }
        if (present.isObject() && !present.path("cluster_uuid").asText().equals(theirs)) {
          throw new IOException(name + " is in another cluster than --to: remove it first");
        }
        String index =
            present.isObject()
                ? present.required("index").asText()
                : prepare(second, cluster, session.collection());
        link.put("cluster_uuid", theirs)
            .put("index", index)
            .put("index_uuid", uuidOf(second, index));
        Response response =
            session.outlast(write("PUT", pathOf(session, name), body.set("link", link)));
        if (response.status() / 100 == 4 && !present.isObject() && isUnknown(session)) {
          var _ = second.send(Request.write("DELETE", "/" + index, new byte[0])).join();
        }
        var _ = Connection.expectOk(response);
      }
    }

    /** An earlier try of a request that was then refused may have taken effect. */
    private boolean isUnknown(Session session) throws IOException, InterruptedException {
      return find(session.insist(Request.read(STATUS)).json(), session.collection(), name)
          .isEmpty();
    }

    /** Each link gets a new index, so that no other cluster's takedowns ever mix with its own. */
    private static String prepare(Client second, String cluster, String collection)
        throws IOException {
      String index = Standby.Link.indexFor(collection, ThreadLocalRandom.current().nextInt());
      ObjectNode definition = object();
      definition.putObject("settings").put("number_of_shards", 1);
      var _ = Connection.expectOk(second.send(write("PUT", "/" + index, definition)).join());
      ObjectNode owner = object().put("of_cluster", cluster).put("of_index", collection);
      var _ = Connection.expectOk(second.send(write("PUT", "/" + index + "/_held", owner)).join());
      return index;
    }

    private static String uuidOf(Client second, String index)
        throws IOException, InterruptedException {
      return Connection.expectOk(Patience.ask(second, "/" + index))
          .required(index)
          .requiredAt("/settings/index/uuid")
          .asText();
    }

    /** The copy goes on if this is interrupted. */
    private void awaitReady(Session session) throws IOException, InterruptedException {
      for (var patience = new Patience(); ; ) {
        JsonNode standby =
            find(session.insist(Request.read(STATUS)).json(), session.collection(), name).stream()
                .min(Comparator.comparing(each -> each.path("state").asText().equals("ready")))
                .orElse(object());
        if (standby.path("suspended").asBoolean()) {
          throw new IOException(Terminal.safe(name + ": " + standby.path("problem").asText()));
        }
        switch (standby.path("state").asText()) {
          case "ready" -> {
            return;
          }
          case "copying" -> {
            patience.progressed();
            Thread.sleep(POLL);
          }
          default ->
              patience.pause(
                  Terminal.safe(
                      "the standby has not been ready (%s)"
                          .formatted(standby.path("problem").asText("it is not listed"))));
        }
      }
    }
  }

  @Command(
      name = "status",
      description =
          "Lists this cluster's standbys, and those that it holds. It exits with 1 if one of its own is not ready, or lacks takedowns.")
  static final class Status implements Callable<Integer> {
    @Mixin final Connection connection = new Connection();

    @Override
    public Integer call() throws IOException, InterruptedException {
      JsonNode status;
      try (Client client = connection.open()) {
        status = Connection.expectOk(Patience.ask(client, STATUS));
      }
      long unconfirmed = status.path("unconfirmed_takedowns").asLong();
      boolean well = unconfirmed == 0;
      for (JsonNode each : status.required("standbys")) {
        well &= each.path("state").asText().equals("ready");
        say(
            "%s of %s is %s at %s, and takedowns are %s: %s%s."
                .formatted(
                    each.path("name").asText(),
                    textsOf(each.path("names")),
                    each.at("/link/index").asText(),
                    textsOf(each.at("/link/urls")),
                    each.path("takedowns").asText(),
                    each.path("state").asText(),
                    each.hasNonNull("problem") ? " (" + each.get("problem").asText() + ")" : ""));
      }
      if (unconfirmed > 0) {
        say("%,d takedowns are not known to be off site.".formatted(unconfirmed));
      }
      for (JsonNode each : status.required("held")) {
        say(
            "%s holds the takedowns of %s in cluster %s: %s%s."
                .formatted(
                    each.path("index").asText(),
                    each.path("of_index").asText(),
                    each.path("of_cluster").asText(),
                    each.path("whole").asBoolean() ? "whole" : "it lacks the earlier ones",
                    each.path("fenced").asBoolean() ? ", and fenced" : ""));
      }
      if (status.required("standbys").isEmpty() && status.required("held").isEmpty()) {
        say("This cluster has no standby, and holds none.");
      }
      return well ? 0 : 1;
    }
  }

  @Command(
      name = "remove",
      description = "Tells a standby that it is none, and goes on without it.")
  static final class Remove implements Callable<Integer> {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Option(
        names = "--unreachable",
        description =
            "Even if it cannot be told. Your word that no restore will be given its takedowns.")
    boolean unreachable;

    @Mixin final Connection connection = new Connection();

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (var session = new Session(connection, /* mayBeDeleted= */ true)) {
        Map<JsonNode, JsonNode> gone = namesakesByIndex(session);
        String target = pathOf(session, name) + "?unreachable=" + unreachable;
        session.insist(Request.write("DELETE", target, new byte[0]));
        gone.keySet().removeAll(namesakesByIndex(session).keySet());
        for (JsonNode each : gone.values()) {
          say(
              (each.path("suspended").asBoolean()
                      ? "%s is no standby of this cluster any more. Keep its index, %s, if this is a copy of a cluster that still uses it."
                      : "%s is no standby any more. Delete its index, %s, at the second site.")
                  .formatted(name, each.at("/link/index").asText()));
        }
      }
      return 0;
    }

    private Map<JsonNode, JsonNode> namesakesByIndex(Session session)
        throws IOException, InterruptedException {
      var found = new LinkedHashMap<JsonNode, JsonNode>();
      for (JsonNode each : session.insist(Request.read(STATUS)).json().required("standbys")) {
        if (each.path("name").asText().equals(name)) {
          found.put(each.at("/link/index"), each);
        }
      }
      return found;
    }
  }

  @Command(
      name = "fence",
      description =
          "At the second site, once the first is taken for lost: refuses its takedowns for good, so that it acknowledges none that a restore would lack.")
  static final class Fence implements Callable<Integer> {
    @Mixin final Connection connection = new Connection();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!connection.namesCollection()) {
        throw new IllegalArgumentException(
            "give --collection: the first site's index, or its standby's here");
      }
      String index = only(connection);
      try (var session = new Session(connection.about(index))) {
        session.insist(Request.write("POST", session.path() + "/_held/fence", new byte[0]));
      }
      say(
          "%s is fenced: its first site acknowledges no takedown that it must have."
              .formatted(index));
      return 0;
    }

    private static String only(Connection connection) throws IOException, InterruptedException {
      try (Client client = connection.open()) {
        String name = client.collection();
        List<String> found =
            Connection.expectOk(Patience.ask(client, STATUS))
                .required("held")
                .valueStream()
                .filter(
                    it ->
                        List.of(it.path("index").asText(), it.path("of_index").asText())
                            .contains(name))
                .map(it -> it.path("index").asText())
                .toList();
        if (found.size() != 1) {
          throw new IOException(
              "--collection must stand for one standby that this cluster holds, and %s stands for %s: see `quillstone standby status`"
                  .formatted(name, found.isEmpty() ? "none" : found));
        }
        return found.getFirst();
      }
    }
  }

  /** A join may have brought several of one name together. */
  private static List<JsonNode> find(JsonNode status, String collection, String name) {
    return status
        .required("standbys")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(name))
        .filter(
            each ->
                each.path("names").valueStream().map(JsonNode::asText).anyMatch(collection::equals))
        .toList();
  }

  private static String pathOf(Session session, String name) {
    return session.path() + "/_standby/" + Request.escape(name);
  }

  private static Request write(String method, String target, JsonNode body) {
    return Request.write(method, target, body.toString().getBytes(UTF_8));
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  private static String textsOf(JsonNode array) {
    return String.join(", ", array.valueStream().map(JsonNode::asText).sorted().toList());
  }

  private static void say(String line) {
    System.out.println(Terminal.safe(line));
  }
}
