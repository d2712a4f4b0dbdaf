package quillstone.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * A plan is of a cluster that survives a rack, and a later one is of the same cluster. In the
 * lists, a semicolon ends a line.
 */
class PlanCommandTest {
  private static final String THREE = "s1 a;s2 b;s3 c";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        THREE + ";s4 d;s5 e",
        "s0 a;s3 c;s2 b;s1 a",
        "s1 a data,controller;s2 b;s3 c;s4 d"
      })
  void aLaterPlanKeepsTheControllers(String hosts) throws IOException {
    plan(THREE);

    plan(hosts);

    assertThat(EarlierPlan.in(out()).nodes().values())
        .hasSizeGreaterThan(3)
        .allSatisfy(
            settings -> {
              assertThat(settings).containsEntry("controllers", "s1=s1:9401,s2=s2:9401,s3=s3:9401");
              assertThat(settings.get("roles").contains("controller"))
                  .isEqualTo(settings.get("name").matches("s[123]"));
            });
  }

  @Test
  void aLaterPlanAddsSparesAndFollowsAChangeOfTheSet() throws IOException {
    plan(THREE + ";s4 d");
    plan(THREE + ";s4 d;c1 a controller");
    assertThat(EarlierPlan.in(out()).nodes().get("c1"))
        .containsEntry("roles", "controller")
        .containsEntry("controllers", "s1=s1:9401,s2=s2:9401,s3=s3:9401");

    String later = "s2 b;s3 c;s4 d;c1 a controller";
    plan(later, "--controllers=c1,s2,s4");
    plan(later + ";s5 a");

    Map<String, Map<String, String>> nodes = EarlierPlan.in(out()).nodes();
    for (String node : List.of("s2", "s3", "s4", "s5", "c1")) {
      assertThat(nodes.get(node)).containsEntry("controllers", "c1=c1:9401,s2=s2:9401,s4=s4:9401");
      assertThat(nodes.get(node).get("roles").contains("controller"))
          .isEqualTo(node.matches("c1|s2|s4"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "s1 a;s2 b;s4 c, --port=9400, s3 must stay",
    "s1 a data;s2 b;s3 c, --port=9400, s1 must stay",
    THREE + ", --controllers=s1, 3 or 5",
    THREE + ", --controllers=s9, s9 must stay",
    THREE + ", --shards=5, shards=12",
    THREE + ", --collection=other, collection=archive",
    THREE + ", --set=data=/elsewhere, data=/d/s1"
  })
  void aLaterPlanThatTheClusterCouldNotRunOnChangesNothing(String hosts, String option, String why)
      throws IOException {
    plan(THREE);
    EarlierPlan before = EarlierPlan.in(out());

    assertThatThrownBy(() -> plan(hosts, option)).hasMessageContaining(why);

    assertThat(EarlierPlan.in(out())).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({
    "s1 a;s2 a;s3 b;s4 b, need 3 racks",
    "s1 a;s2 a;s3 a, need 3 racks",
    "s1 a;s2 a;s3 b;s4 c coordinator, need 3 racks",
    THREE + ";c1 a controller;c2 a controller;c3 b controller, most controllers would be in a",
    "s1 a;s2 a;s3 b;s4 c data, most controllers would be in a"
  })
  void noRackMayHoldAMajority(String hosts, String why) {
    assertThatThrownBy(() -> plan(hosts)).hasMessageContaining(why);
    assertThat(out()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "server location",
        "HOSTNAME zone",
        "ip_address cage",
        "Rechner Standort",
        "name rack_id"
      })
  void aHeadingIsNoNode(String heading) {
    assertThatThrownBy(() -> plan(heading + ";" + THREE))
        .hasMessageContainingAll("line 1: ", "heading");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ada east;bob west;cy north",
        "primary a;" + THREE,
        "primary rack-d;" + THREE,
        "localhost x;127.0.0.1 y;127.0.0.2 z"
      })
  void aHostIsNoHeading(String hosts) throws IOException {
    plan(hosts);

    assertThat(EarlierPlan.in(out()).nodes()).containsKey(hosts.substring(0, hosts.indexOf(' ')));
  }

  private void plan(String hosts, String... options) throws IOException {
    Path list = Files.writeString(folder.resolve("hosts"), hosts.replace(';', '\n'));
    var arguments =
        new ArrayList<>(List.of("--insecure", "--hosts=" + list, "--out=" + out(), "--data=/d"));
    arguments.addAll(List.of(options));
    assertThat(
            CommandLine.populateCommand(new PlanCommand(), arguments.toArray(String[]::new)).call())
        .isZero();
  }

  private Path out() {
    return folder.resolve("plan");
  }
}
