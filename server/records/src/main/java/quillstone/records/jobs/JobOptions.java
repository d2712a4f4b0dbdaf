package quillstone.records.jobs;

import quillstone.api.input.Options;
import quillstone.api.mapping.UnmappedFields;
import quillstone.api.query.QueryParser;
import quillstone.http.Parameters;
import quillstone.http.Values;

/**
 * What the calls that start a job share.
 *
 * @param waits whether the answer is the job's result, and not its name
 */
public record JobOptions(JobProgress.Limits limits, boolean waits, boolean ignoresUnmapped) {
  public static final String PARAMETERS =
      "wait_for_completion conflicts max_docs requests_per_second slices scroll timeout refresh wait_for_active_shards "
          + UnmappedFields.OPTION;

  private static final int USUAL_BATCH = 1000;
  private static final int MAX_BATCH = 10_000;

  public static JobOptions read(Parameters url, Options body) {
    Values conflicts = url.text("conflicts") == null ? body : url;
    long maxDocs =
        url.number(
            "max_docs",
            body.number("max_docs", Long.MAX_VALUE, 1, Long.MAX_VALUE),
            1,
            Long.MAX_VALUE);
    String rate = "requests_per_second";
    double perSecond =
        url.text(rate, "-1").matches("-1(\\.0)?") ? -1 : url.real(rate, 0, Integer.MAX_VALUE);
    if (perSecond == 0) {
      throw url.invalid(rate, "above 0, or -1");
    }
    var _ = url.choice("wait_for_active_shards", "1", "0", "2");
    return new JobOptions(
        new JobProgress.Limits(
            conflicts.choice("conflicts", "abort", "proceed").equals("proceed"),
            maxDocs,
            perSecond),
        url.flag("wait_for_completion", true),
        url.flag(UnmappedFields.OPTION, body.flag(UnmappedFields.OPTION, false)));
  }

  /** What is to read the job's query, in place of a parser that must know each of its fields. */
  public QueryParser chosenOver(QueryParser strict) {
    return ignoresUnmapped ? strict.ignoringUnmapped() : strict;
  }

  public static int batchSize(Values options, String name) {
    return (int) options.number(name, USUAL_BATCH, 1, MAX_BATCH);
  }
}
