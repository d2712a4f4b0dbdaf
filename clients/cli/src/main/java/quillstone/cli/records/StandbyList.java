package quillstone.cli.records;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Patience;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.backup.Manifest;
import quillstone.records.backup.Origin;

/**
 * The standby whose takedowns a restore takes in place of an exported list.
 *
 * @param held as the second site describes it
 */
record StandbyList(Connection site, JsonNode held) {
  /** Fails unless the site holds just one standby that fits the backup, and that is whole. */
  static StandbyList find(Connection site, Manifest backup, ReceiptList.Word word)
      throws IOException, InterruptedException {
    List<JsonNode> fitting =
        heldAt(site).stream()
            .filter(each -> lineageOf(each).overlaps(backup.relatives()))
            .filter(each -> word.relative() == null || nameOf(each).equals(word.relative()))
            .filter(each -> each.path("whole").asBoolean())
            .toList();
    if (fitting.isEmpty()) {
      throw new IOException(
          Terminal.safe(
              "that cluster holds no whole standby%s of the backup's %s: see `quillstone standby status` there"
                  .formatted(
                      word.relative() == null ? "" : " called " + word.relative(),
                      backup.collection())));
    }
    if (fitting.size() > 1) {
      throw new IOException(
          Terminal.safe(
              "that cluster holds several standbys of the backup's lineage: %s. Name that of the cluster which was last in service, with --list-of"
                  .formatted(
                      fitting.stream()
                          .map(each -> nameOf(each) + " of " + each.path("of_cluster").asText())
                          .toList())));
    }
    var found = new StandbyList(site, fitting.getFirst());
    found.requireDescent(backup.origin(), word.ofSuccessor());
    return found;
  }

  /** Writes its list to the file, and gives the key that the second site signs with. */
  @Nullable String exportTo(Path file) throws IOException, InterruptedException {
    String key;
    try (var session = new Session(site.about(name()));
        var out = new BufferedOutputStream(Files.newOutputStream(file))) {
      session.requireSameIndex(held.path("index_uuid").asText());
      key = Export.begin(session, "/_takedowns", false).writeList(out, _ -> {}).publicKey();
    }
    if (heldAt(site).stream().map(StandbyList::nameOf).noneMatch(name()::equals)) {
      throw new IOException(name() + " has just been removed as a standby");
    }
    if (!held.path("fenced").asBoolean()) {
      System.out.println(
          "The standby is not fenced, as in a drill. If its first site still runs, this restore lacks what that takes down from now on.");
    }
    return key;
  }

  String name() {
    return nameOf(held);
  }

  /** Of the first site's lineage. Its list has only the marks of the index that holds it. */
  LineageIdentity lineage() {
    return lineageOf(held);
  }

  /** Nothing tells whether a restored cluster took the first one's place, or was a drill. */
  void requireDescent(@Nullable Origin ofBackup, boolean ofSuccessor) throws IOException {
    String cluster = held.path("of_cluster").asText();
    if (ofBackup != null && ofBackup.copy() != null && !ofSuccessor) {
      throw new IOException(
          "the backup is of a cluster that ran on copies of its data folders. If that was a drill, use the real cluster's backup. If it was the standby's first site after a move, add --list-of-successor");
    }
    if (ofBackup == null || ofBackup.cluster().equals(cluster)) {
      return;
    }
    // After failing back, a cluster is both the predecessor and the successor.
    boolean ofPredecessor =
        ofBackup.restoredFrom().contains(cluster) && !lineage().hasBeenIn(ofBackup.cluster());
    if (ofPredecessor || !ofSuccessor) {
      throw new IOException(
          Terminal.safe(
              "%s is the standby of cluster %s, and knows of no takedown made in the backup's cluster %s since the two parted.%s"
                  .formatted(
                      name(),
                      cluster,
                      ofBackup.cluster(),
                      ofPredecessor
                          ? ""
                          : " If it took that cluster's place, add --list-of-successor")));
    }
  }

  private static List<JsonNode> heldAt(Connection site) throws IOException, InterruptedException {
    try (Client client = site.open()) {
      return Connection.expectOk(Patience.ask(client, StandbyCommand.STATUS))
          .required("held")
          .valueStream()
          .toList();
    }
  }

  private static LineageIdentity lineageOf(JsonNode held) {
    return new LineageIdentity(held.path("lineage").valueStream().map(JsonNode::asText).toList());
  }

  private static String nameOf(JsonNode held) {
    return held.path("index").asText();
  }
}
