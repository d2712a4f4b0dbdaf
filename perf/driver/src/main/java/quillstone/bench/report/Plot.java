package quillstone.bench.report;

import static quillstone.bench.report.ReportText.format;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws a report's steps end to end as SVG: latency, coverage and hedge load, second by second. */
public final class Plot {
  private static final int LEFT = 50;
  private static final int WIDTH = 830;
  private static final int HEIGHT = 110;
  private static final int PANEL = 150;
  private static final int TOP = 50;
  private static final List<String> COLOURS = List.of("#1f6fb2", "#c2571a");

  private record Line(String name, ToDoubleFunction<Second> value) {}

  /** Values above the maximum are drawn at it. */
  private record Panel(String title, int max, List<Line> lines) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel(
              "latency, ms",
              250,
              List.of(
                  new Line("median", second -> second.queries().p50Millis()),
                  new Line("p99", second -> second.queries().p99Millis()))),
          new Panel(
              "coverage, %",
              100,
              List.of(
                  new Line("queries complete in time", Plot::goodPercent),
                  new Line("shards in the worst answer", second -> 100 * second.leastCoverage()))),
          new Panel(
              "share of shard searches, %",
              10,
              List.of(
                  new Line("hedged", second -> askedPercent(second, "hedge")),
                  new Line("rerouted", second -> askedPercent(second, "reroute")))));

  private Plot() {}

  public static String svg(List<Step> steps) {
    List<Second> seconds = steps.stream().flatMap(step -> step.series().stream()).toList();
    int bottom = TOP + PANELS.size() * PANEL - (PANEL - HEIGHT);
    double scale = (double) WIDTH / Math.max(1, seconds.size());
    var svg = new StringBuilder();
    svg.append(
        format(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif'"
                + " font-size='11'>%n<rect width='100%%' height='100%%' fill='white'/>%n",
            LEFT + WIDTH + 20, bottom + 30));
    int at = 0;
    for (Step step : steps) {
      double x = LEFT + at * scale;
      String name = step.name().toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", " ");
      svg.append(format("<path d='M%.1f 8V%d' stroke='#bbb'/>%n", x, bottom))
          .append(text(x + 4, 18, "font-weight='bold'", name))
          .append(text(x, bottom + 16, "", at + " s"));
      at += step.series().size();
    }
    for (int i = 0; i < PANELS.size(); i++) {
      svg.append(panel(PANELS.get(i), TOP + i * PANEL, seconds, scale));
    }
    return svg.append("</svg>\n").toString();
  }

  private static String panel(Panel panel, int top, List<Second> seconds, double scale) {
    var svg = new StringBuilder();
    for (int half = 0; half <= 2; half++) {
      int y = top + HEIGHT - half * HEIGHT / 2;
      svg.append(format("<path d='M%d %dh%d' stroke='#e4e4e4'/>%n", LEFT, y, WIDTH))
          .append(
              text(LEFT - 6, y + 4, "text-anchor='end'", Integer.toString(half * panel.max / 2)));
    }
    var legend = new StringBuilder(panel.title);
    for (int i = panel.lines.size() - 1; i >= 0; i--) {
      Line line = panel.lines.get(i);
      String points =
          IntStream.range(0, seconds.size())
              .mapToObj(
                  s -> {
                    double share =
                        Math.min(1, line.value.applyAsDouble(seconds.get(s)) / panel.max);
                    return format(
                        "%.1f,%.1f", LEFT + (s + 0.5) * scale, top + HEIGHT * (1 - share));
                  })
              .collect(Collectors.joining(" "));
      svg.append(
          format("<polyline points='%s' fill='none' stroke='%s'/>%n", points, COLOURS.get(i)));
      legend.append(format("<tspan dx='14' fill='%s'>%s</tspan>", COLOURS.get(i), line.name));
    }
    return svg.append(text(LEFT + 4, top - 8, "", legend.toString())).toString();
  }

  private static String text(double x, int y, String attributes, String markup) {
    return format("<text x='%.1f' y='%d' %s>%s</text>%n", x, y, attributes, markup);
  }

  private static double goodPercent(Second second) {
    return 100.0 * second.queries().count(Outcome.GOOD) / Math.max(1, second.queries().count());
  }

  private static double askedPercent(Second second, String reason) {
    return 100 * second.counted("reason=" + reason) / Math.max(1, second.counted("shard_searches"));
  }
}
