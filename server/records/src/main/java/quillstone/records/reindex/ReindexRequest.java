package quillstone.records.reindex;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import quillstone.api.document.WriteResult;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.document.Action;
import quillstone.model.document.Change;
import quillstone.model.document.Condition;
import quillstone.model.document.Outcome;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Query;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobOptions;
import quillstone.records.jobs.Matches;

/**
 * What {@code _reindex} is asked.
 *
 * @param whole whether it copies all of one index, unchanged
 */
record ReindexRequest(
    List<Matches> sources,
    IndexBinding dest,
    DocumentCopier.Rule rule,
    boolean whole,
    int batchSize,
    JobOptions options) {
  Index target() {
    return dest.first();
  }

  static ReindexRequest read(Request request, Indices indices, IndexNames names) {
    Options body = Options.parse("reindex", request.body());
    JobOptions options = JobOptions.read(request.parameters(), body);
    Options source = Options.of("source", body.requiredNode("source"));
    Options dest = Options.of("dest", body.requiredNode("dest"));
    body.finish();

    var _ = source.requiredNode("index");
    source.refuseNull("query");
    var selection = new IndexSelection(String.join(",", source.texts("index")), false, false);
    JsonNode query = source.node("query");
    SourceChoice kept = SourceChoice.ALL.overriddenBy(source);
    if (!kept.wanted()) {
      throw ApiException.badRequest("a reindex needs some [_source]");
    }
    int batchSize = JobOptions.batchSize(source, "size");
    source.finish();
    List<Matches> sources =
        Matches.in(
            IndexBinding.all(indices, names, now -> now.toSearch(selection, request.caller())),
            parser -> query == null ? new Query.MatchAll() : parser.parse(query));

    DocumentCopier.Rule rule = ruleOf(dest);
    String name = dest.required("index");
    dest.finish();
    IndexBinding named =
        IndexBinding.all(indices, names, now -> List.of(now.toWrite(name, request.caller(), false)))
            .getFirst();
    Index target = named.first();
    if (sources.stream().anyMatch(each -> each.index().entry().id() == target.entry().id())) {
      throw new ApiException(
          400,
          "action_request_validation_exception",
          "reindex cannot write into an index that it reads from [" + target.name() + "]");
    }
    boolean unchanged = kept.equals(SourceChoice.ALL);
    boolean whole =
        unchanged
            && sources.size() == 1
            && sources.getFirst().query() instanceof Query.MatchAll
            && options.limits().maxDocs() == Long.MAX_VALUE;
    return new ReindexRequest(
        sources, named, unchanged ? rule : filtering(kept, rule), whole, batchSize, options);
  }

  private static DocumentCopier.Rule filtering(SourceChoice kept, DocumentCopier.Rule rule) {
    var filter = new SourceFilter(kept.includes(), kept.excludes());
    return (original, held) ->
        rule.choose(
            original.action() == Action.PUT
                ? new Change(original.key(), original.version(), filter.apply(original.body()))
                : original,
            held);
  }

  private static DocumentCopier.Rule ruleOf(Options dest) {
    boolean creates = dest.choice("op_type", "index", "create").equals("create");
    String versioning =
        dest.choice("version_type", "internal", "external", "external_gt", "external_gte");
    return (original, held) -> {
      if (original.action() != Action.PUT) {
        // A reindex deletes nothing.
        return original.version().external() != 0 && held.version().equals(Version.NONE)
            ? DocumentCopier.replacing(original, held)
            : null;
      }
      String id = original.key().id();
      Write versioned =
          creates || versioning.equals("internal")
              ? null
              : new Write(Action.PUT, id, original.version().number(), original.body())
                  .onCondition(versioning.equals("external_gte") ? new Condition.NotNewer() : null);
      Write asked =
          creates
              ? new Write(Action.PUT, id, 0, original.body()).onCondition(new Condition.Absent())
              : versioned;
      Outcome conflict = asked == null ? null : asked.conflictWith(held.head());
      if (conflict != null) {
        throw WriteResult.errorOf(conflict);
      }
      return versioned != null ? versioned : DocumentCopier.replacing(original, held);
    };
  }
}
