package quillstone.records.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quillstone.http.document.Receipt;
import quillstone.http.document.Timeouts;
import quillstone.http.document.WriteResult;
import quillstone.http.input.Names;
import quillstone.http.server.Access;
import quillstone.http.server.ApiException;
import quillstone.http.server.Request;
import quillstone.http.server.Response;
import quillstone.http.server.Route;
import quillstone.model.document.Action;
import quillstone.model.document.Documents;
import quillstone.model.document.Key;
import quillstone.model.document.Outcome;
import quillstone.model.document.Write;
import quillstone.model.schema.Archive;
import quillstone.model.schema.InvalidValueException;
import quillstone.model.schema.SourceParser;
import quillstone.model.wire.MalformedException;
import quillstone.records.backup.Bundle;
import quillstone.records.listing.Listings;
import quillstone.records.listing.Selection;

/** Gives out a backup's bundles, and takes them back in. */
public final class BackupApi {
  /** A page, and one document of the largest size after it. */
  private static final int BUNDLE_BYTES = 64 << 20;

  private final Archive archive;
  private final Documents documents;
  private final BooleanSupplier restoring;
  private final Paging paging;
  private final SourceParser sources;

  public BackupApi(
      Archive archive, Documents documents, Listings listings, BooleanSupplier restoring) {
    this.archive = archive;
    this.documents = documents;
    this.restoring = restoring;
    this.paging = new Paging(archive, listings);
    this.sources = new SourceParser(archive.mapping());
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET", "/{index}/_backup", Access.ADMIN, this::read).taking("after"),
        Route.of("POST", "/{index}/_restore", Access.ADMIN, this::restore)
            .taking("timeout")
            .withBodyUpTo(BUNDLE_BYTES));
  }

  private CompletableFuture<Response> read(Request request) {
    Key after = paging.after(request);
    return paging
        .page(Selection.EVERYTHING, after, after.shard() + 1)
        .thenApply(
            page ->
                new Response(
                    200,
                    "application/octet-stream",
                    Map.of(),
                    page.bytes(),
                    out -> out.write(Bundle.of(page).encode())));
  }

  /** It is safe to repeat, and answers 200 only once every write has been dealt with. */
  private CompletableFuture<Response> restore(Request request) {
    Names.requireIndex(archive, request.parameters().text("index"));
    if (!restoring.getAsBoolean()) {
      throw ApiException.badRequest(
          "this cluster takes no backup: it was not created with --restoring, or its restore has ended");
    }
    List<Write> writes;
    try {
      writes = Bundle.decode(request.body()).writes().stream().map(this::checked).toList();
    } catch (MalformedException e) {
      throw ApiException.badRequest("the body is not a bundle of a backup: " + e.getMessage());
    }
    return documents
        .write(writes, Timeouts.remainingNanos(request, writes.size()))
        .thenApply(BackupApi::respond);
  }

  private Write checked(Write write) {
    String id = Names.requireId(write.id());
    if (write.externalVersion() < 0
        || (write.action() == Action.DELETE && write.body().length > 0)) {
      throw new MalformedException("[" + id + "] is no valid write");
    }
    try {
      if (write.action() == Action.PUT) {
        sources.validate(write.body());
      }
      // That another cluster erased the text says nothing of this one's disks.
      return write.action() == Action.TAKEDOWN
          ? Receipt.parse(write.body()).withErased(null).takedown(id)
          : write.asRestored();
    } catch (InvalidValueException e) {
      throw ApiException.badRequest("[" + id + "]: " + e.getMessage());
    }
  }

  private static Response respond(List<Outcome> outcomes) {
    long takenDown = outcomes.stream().filter(o -> isRefused(o, Outcome.Reason.TAKEN_DOWN)).count();
    for (Outcome outcome : outcomes) {
      boolean dealtWith =
          outcome instanceof Outcome.Written
              || isRefused(outcome, Outcome.Reason.TAKEN_DOWN)
              || isRefused(outcome, Outcome.Reason.VERSION_CONFLICT);
      if (!dealtWith) {
        // Not the outcome's own status, which might say that none of the others was written.
        String reason = WriteResult.errorOf(outcome).getMessage() + ": send the bundle again";
        return new ApiException(500, "write_outcome_unknown_exception", reason).toResponse();
      }
    }
    return Response.json(200, json -> json.writeNumberField("taken_down", takenDown));
  }

  private static boolean isRefused(Outcome outcome, Outcome.Reason reason) {
    return outcome instanceof Outcome.Refused refused && refused.reason() == reason;
  }
}
