package quillstone.cli.records;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Gatherers.windowFixed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quillstone.api.document.Receipt;
import quillstone.cli.client.BulkSender;
import quillstone.cli.client.Connection;
import quillstone.cli.client.Lanes;
import quillstone.cli.client.Patience;
import quillstone.cli.client.Tally;
import quillstone.cli.records.IdList.Entry;
import quillstone.cli.text.Terminal;
import quillstone.client.Client;
import quillstone.client.NoAnswerException;
import quillstone.client.Request;
import quillstone.client.Response;
import quillstone.model.document.Write;
import quillstone.records.backup.Bundle;

/**
 * Takes down a list of ids, and accounts for each. A round tries every open id once, so a shard
 * that fails holds up only its own. A takedown is safe to repeat, whatever became of the last try.
 */
final class TakedownRun {
  /** One id. The calling thread owns it, but for the time that a lane does. */
  private static final class Item {
    final Entry entry;
    final @Nullable Receipt original;
    boolean toSend;
    boolean seenLive;
    boolean mayBeStored;
    boolean accountedFor;
    String trouble = "it was not tried";

    Item(Entry entry, @Nullable Receipt original, boolean toSend) {
      this.entry = entry;
      this.original = original;
      this.toSend = toSend;
    }
  }

  /**
   * A run of requests without an answer. It starts at the first failure, since one request may hang
   * for long at one coordinator while the others would answer.
   */
  private static final class Silence {
    private @Nullable Long sinceNanos;
    private boolean lasted;

    synchronized void answered() {
      sinceNanos = null;
      lasted = false;
    }

    synchronized void unanswered() {
      long now = System.nanoTime();
      sinceNanos = requireNonNullElse(sinceNanos, now);
      lasted = now - sinceNanos > Patience.LIMIT.toNanos();
    }

    /** Then each further request of a long list would only wait out its time. */
    synchronized boolean hasLasted() {
      return lasted;
    }
  }

  private final Client client;
  private final Tally tally;
  private final String reason;
  private final boolean singly;
  private final Silence silence = new Silence();

  /**
   * @param reason for the entries that have none
   * @param singly whether each id gets a request and a line of output of its own
   */
  TakedownRun(Client client, Tally tally, String reason, boolean singly) {
    this.client = client;
    this.tally = tally;
    this.reason = reason;
    this.singly = singly;
  }

  /**
   * Returns once each entry is in the tally.
   *
   * @param restoring whether the cluster is being restored. It then gets exported receipts as they
   *     are, since a new one would stand in place of the one that the restore brings.
   */
  void takeDown(EntryQueue entries, boolean includeAbsent, boolean restoring)
      throws IOException, InterruptedException {
    var open = new ArrayList<Item>();
    var patience = new Patience();
    try {
      // Only those that fail stay in the heap.
      for (List<Entry> batch = entries.take(); !batch.isEmpty(); batch = entries.take()) {
        int first = open.size();
        for (Entry each : batch) {
          boolean toSend = (includeAbsent || restoring) && each.doubt() == null;
          open.add(new Item(each, restoring ? each.receipt() : null, toSend));
        }
        round(open.subList(first, open.size()));
      }
      while (!open.isEmpty()) {
        patience.pause("the cluster has taken no more of the ids");
        int before = open.size();
        round(open);
        if (open.size() < before) {
          patience.progressed();
        }
      }
    } finally {
      open.stream().filter(item -> !item.accountedFor).forEach(this::giveUp);
    }
  }

  /** Removes those that it accounts for. */
  private void round(List<Item> open) throws IOException {
    try (var lanes = new Lanes<Item>(singly ? 1 : BulkSender.BULK_ACTIONS, this::send)) {
      for (List<Item> batch : open.stream().gather(windowFixed(IdLookup.BATCH)).toList()) {
        lookUp(batch.stream().filter(item -> !item.toSend).toList());
        for (Item item : batch) {
          if (item.toSend) {
            lanes.add(item.entry.id(), item, action(item).length());
          }
        }
      }
    }
    open.removeIf(item -> item.accountedFor);
  }

  private void lookUp(List<Item> items) {
    if (items.isEmpty() || silence.hasLasted()) {
      return;
    }
    try {
      var findings =
          new IdLookup(client)
              .find(items.stream().map(item -> item.entry.id()).toList())
              .iterator();
      silence.answered();
      for (Item item : items) {
        IdLookup.Finding finding = findings.next();
        switch (finding.state()) {
          case LIVE, ON_SITE -> {
            item.toSend = true;
            item.seenLive = true;
          }
          case TAKEN_DOWN -> done(item, "is taken down, as it was already.");
          case ABSENT -> {
            item.accountedFor = true;
            tally.failed(item.entry.place(), whyLeft(item.entry));
          }
          case UNKNOWN -> item.trouble = "the cluster could not look it up";
          case REFUSED -> {
            item.trouble = finding.refusal();
            giveUp(item);
          }
        }
      }
    } catch (CompletionException | UncheckedIOException e) {
      unanswered(items, e);
    } catch (IOException refusal) {
      for (Item item : items) {
        item.trouble = String.valueOf(refusal.getMessage());
        giveUp(item);
      }
    }
  }

  private void send(List<Item> items) {
    restore(items.stream().filter(item -> item.original != null).toList());
    sendAnew(items.stream().filter(item -> item.original == null).toList());
  }

  private void restore(List<Item> items) {
    if (items.isEmpty() || silence.hasLasted()) {
      return;
    }
    List<Write> takedowns =
        items.stream()
            .map(item -> requireNonNull(item.original).takedown(item.entry.id()))
            .toList();
    Response response;
    JsonNode body;
    try {
      response =
          client
              .send(
                  RestoreRequests.bundleRequest(
                      client.collectionPath(),
                      RestoreRequests.AS_TAKEDOWNS,
                      new Bundle(takedowns, true)))
              .join();
      if (response.status() == BulkSender.TOO_LARGE && items.size() > 1) {
        BulkSender.halves(items).forEach(this::restore);
        return;
      }
      if (response.status() == 400 || response.status() == 403) {
        // The restore has ended, or the key may not bring in receipts. A cluster that gives its
        // origin has the earlier takedowns, so a new receipt then replaces none.
        Response origin = client.send(Request.read(originPath(client))).join();
        if (origin.ok()) {
          sendAnew(items);
          return;
        }
        response = Patience.isPassing(origin.status()) ? origin : response;
      }
      body = response.json();
    } catch (CompletionException | UncheckedIOException e) {
      writeUnanswered(items, e);
      return;
    }
    silence.answered();
    String trouble =
        response.status() == 403
            ? "a cluster that is being restored keeps its receipt, which takes an admin key"
            : Connection.reason(response.status(), body);
    for (Item item : items) {
      if (response.ok()) {
        done(item, "is taken down.");
      } else {
        failed(item, response.status(), trouble);
      }
    }
  }

  private void sendAnew(List<Item> items) {
    if (items.isEmpty() || silence.hasLasted()) {
      return;
    }
    Entry first = items.getFirst().entry;
    Response response;
    JsonNode body;
    try {
      response =
          (singly
                  ? client.takedown(first.id(), reasonOf(first))
                  : client.sendPatiently(
                      BulkSender.bulk(client, items.stream().map(this::action).collect(joining()))))
              .join();
      if (response.status() == BulkSender.TOO_LARGE && items.size() > 1) {
        BulkSender.halves(items).forEach(this::sendAnew);
        return;
      }
      body = response.json();
    } catch (CompletionException | UncheckedIOException e) {
      writeUnanswered(items, e);
      return;
    }
    silence.answered();
    for (int i = 0; i < items.size(); i++) {
      if (singly || !response.ok()) {
        settle(items.get(i), response.status(), body);
      } else {
        JsonNode result = body.path("items").path(i).path("takedown");
        settle(items.get(i), result.path("status").asInt(response.status()), result);
      }
    }
  }

  private void settle(Item item, int status, JsonNode answer) {
    JsonNode wasLive = answer.path("was_live");
    if (status / 100 == 2 && wasLive.isBoolean()) {
      // An earlier try may have removed the document.
      boolean absent = !wasLive.asBoolean() && !item.seenLive && !item.mayBeStored;
      String where = answer.path("offsite").asBoolean(true) ? "" : " It may not be off site yet.";
      done(item, (absent ? "is taken down. No document had that id." : "is taken down.") + where);
      if (absent && !singly) {
        tally.hadNoDocument(item.entry.place(), item.entry.id());
      }
      return;
    }
    failed(item, status, Connection.reason(status, answer));
  }

  private void failed(Item item, int status, String trouble) {
    item.trouble = trouble;
    // Only a 4xx or a 503 says that nothing was written. A proxy's 502 or 504 does not.
    boolean refused = status / 100 == 4 || status == 503;
    item.mayBeStored |= !refused;
    if (refused && !Patience.isPassing(status)) {
      giveUp(item);
    }
  }

  private void writeUnanswered(List<Item> items, RuntimeException failure) {
    boolean sent = !(failure.getCause() instanceof NoAnswerException none) || none.sent();
    items.forEach(item -> item.mayBeStored |= sent);
    unanswered(items, failure);
  }

  /** What is not JSON is a proxy's page, and no answer of the cluster's. */
  private void unanswered(List<Item> items, RuntimeException failure) {
    silence.unanswered();
    String trouble =
        failure.getCause() instanceof NoAnswerException none
            ? "no answer: " + none.getMessage()
            : String.valueOf(failure.getMessage());
    items.forEach(item -> item.trouble = trouble);
  }

  private void done(Item item, String outcome) {
    item.accountedFor = true;
    tally.done(1);
    if (singly) {
      System.out.println(Terminal.safe(item.entry.id()) + " " + outcome);
    }
  }

  private void giveUp(Item item) {
    item.accountedFor = true;
    String id = "[" + item.entry.id() + "]";
    if (item.mayBeStored) {
      tally.unknown(item.entry.place(), id + " may or may not be taken down: " + item.trouble);
    } else {
      tally.failed(item.entry.place(), id + " was left: " + item.trouble);
    }
  }

  static String originPath(Client client) {
    return client.collectionPath() + "/_takedowns/origin";
  }

  private String reasonOf(Entry entry) {
    return requireNonNullElse(entry.reason(), reason);
  }

  private String action(Item item) {
    var action = JsonNodeFactory.instance.objectNode();
    action.putObject("takedown").put("_id", item.entry.id()).put("reason", reasonOf(item.entry));
    return action + "\n";
  }

  private static String whyLeft(Entry entry) {
    return entry.doubt() == null
        ? "no document has the id [%s]: correct it, or take it down with --include-absent"
            .formatted(entry.id())
        : ("the id [%s] %s, and no document has it: correct it, or write the line as"
                + " {\"_id\": \"...\"} and give --include-absent")
            .formatted(entry.id(), entry.doubt());
  }
}
