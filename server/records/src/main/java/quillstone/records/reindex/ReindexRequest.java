package quillstone.records.reindex;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import quillstone.api.index.Index;
import quillstone.api.index.IndexNames;
import quillstone.api.index.IndexSelection;
import quillstone.api.index.Indices;
import quillstone.api.input.Options;
import quillstone.api.input.SourceChoice;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.model.schema.Copy;
import quillstone.model.schema.SourceFilter;
import quillstone.model.search.Query;
import quillstone.records.jobs.IndexBinding;
import quillstone.records.jobs.JobOptions;
import quillstone.records.jobs.Matches;

/**
 * What {@code _reindex} is asked.
 *
 * @param selection see {@link Copy.Run}
 * @param separate whether no lineages are to be joined
 * @param forced whether a source may lack writes that were made through a name of the target
 */
record ReindexRequest(
    List<Matches> sources,
    IndexBinding dest,
    ReindexRule rule,
    long selection,
    boolean separate,
    boolean forced,
    int batchSize,
    JobOptions options) {
  Index target() {
    return dest.first();
  }

  List<IndexBinding> bindings() {
    return Stream.concat(sources.stream().map(Matches::binding), Stream.of(dest)).toList();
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
            request,
            IndexBinding.all(indices, names, now -> now.toSearch(selection, request.caller())),
            parser ->
                query == null ? new Query.MatchAll() : options.chosenOver(parser).parse(query));

    ReindexRule.Mode mode = modeOf(dest);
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
    requireOneLineage(name, target, names.besides(name, target), sources);
    boolean unchanged = kept.equals(SourceChoice.ALL);
    long maxDocs = options.limits().maxDocs();
    boolean everything =
        unchanged
            && maxDocs == Long.MAX_VALUE
            && sources.stream().allMatch(each -> each.query() instanceof Query.MatchAll);
    List<String> filters = sources.stream().map(each -> each.index().filter()).distinct().toList();
    long digest =
        1L << Integer.SIZE
            | Objects.hash(
                String.valueOf(query), filters, kept.includes(), kept.excludes(), maxDocs);
    return new ReindexRequest(
        sources,
        named,
        new ReindexRule(
            mode, unchanged ? null : new SourceFilter(kept.includes(), kept.excludes())),
        everything ? Copy.Run.EVERYTHING : digest,
        request.parameters().choice("lineage", "join", "separate").equals("separate"),
        !request.parameters().flag("catch_up", true),
        batchSize,
        options);
  }

  private static ReindexRule.Mode modeOf(Options dest) {
    boolean creates = dest.choice("op_type", "index", "create").equals("create");
    ReindexRule.Mode versioning =
        switch (dest.choice(
            "version_type", "internal", "external", "external_gt", "external_gte")) {
          case "internal" -> ReindexRule.Mode.INTERNAL;
          case "external_gte" -> ReindexRule.Mode.EXTERNAL_GTE;
          default -> ReindexRule.Mode.EXTERNAL;
        };
    return creates ? ReindexRule.Mode.CREATE : versioning;
  }

  /** A copy gets the takedowns of its target and its sources, and none of another lineage. */
  private static void requireOneLineage(
      String alias, Index target, List<Index> others, List<Matches> sources) {
    for (Index other : others) {
      int lineage = other.entry().lineage();
      if (lineage != target.entry().lineage()
          && sources.stream().noneMatch(each -> each.index().entry().lineage() == lineage)) {
        throw ApiException.badRequest(
            ("a reindex into alias [%1$s] could bring back what was taken down in [%2$s]. If an id means the"
                    + " same in both, join them with POST /%2$s,%3$s/_lineage. Otherwise name [%3$s] as the target")
                .formatted(alias, other.name(), target.name()));
      }
    }
  }
}
