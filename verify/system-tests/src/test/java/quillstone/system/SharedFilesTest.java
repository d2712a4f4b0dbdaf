package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** Commands that an ordinary user runs on files that root or another user has had a hand in. */
class SharedFilesTest {
  private static final int NOBODY = 65_534;
  private static final int DAEMON = 1;
  private static final int TEAM = 2;

  @TempDir static Path top;
  private static RunningCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    assumeTrue(Files.getAttribute(top, "unix:uid").equals(0), "only root can act as others");
    // The checkout may be closed to other users.
    shell("cp -rL \"$1/bin\" \"$1/clients/cli/target/lib\" . && chmod -R a+rX .", Program.HOME);
    assumeTrue(as(NOBODY, "--version").exitCode() == 0, "other users cannot run this JDK");
    cluster = new RunningCluster(top.resolve("cluster"), 3, 1, "--heap", "512m");
  }

  @AfterAll
  static void stop() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest(name = "umask {0}")
  @ValueSource(strings = {"077", "027", "022"})
  void anOwnerRevokesAndRenewsThoughTheFilesHaveRootsGroup(String umask) {
    Path out = top.resolve("credentials-" + umask);
    shell(
        "umask $1 && bin/quillstone credentials --out $2 --node n1=a && chown -R $3 $2",
        umask,
        out,
        NOBODY);

    as(NOBODY, "credentials", "--out", out, "--revoke", "write", "--node", "n1=b").expectSuccess();

    assertThat(out.resolve("nodes/n1/api-keys.json")).content().doesNotContain("\"write\"");
    assertThat(access(out.resolve("nodes/n1/node.key"))).isEqualTo("65534:65534 600");
  }

  @Test
  void aKeyListStaysIfANodeCouldNoLongerReadIt() {
    Path out = top.resolve("read-by-group");
    quillstone("credentials", "--out", out, "--node", "n1=a,n2=b").expectSuccess();
    Path ofStrangers = out.resolve("nodes/n1/api-keys.json");
    Path ofTeam = out.resolve("nodes/n2/api-keys.json");
    shell(
        "chown -R 65534 $1 && chgrp 1 $2 && chgrp 2 $3 && chmod 640 $2 $3",
        out,
        ofStrangers,
        ofTeam);

    var result = as(NOBODY, "credentials", "--out", out, "--revoke", "write");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains(ofStrangers.toString()).doesNotContain(ofTeam.toString());
    assertThat(access(ofStrangers)).isEqualTo("65534:1 640");
    assertThat(access(ofTeam)).isEqualTo("65534:2 640");
    assertThat(ofTeam).content().doesNotContain("\"write\"");
  }

  @Test
  void membersOfAGroupTakeTurnsAtAList() {
    shell("mkdir team && chgrp 2 team && chmod 2770 team");
    Path list = top.resolve("team/list");
    export(DAEMON, list).expectSuccess();
    shell("chmod 660 $1", list);

    export(NOBODY, list).expectSuccess();
    assertThat(access(list)).isEqualTo("65534:2 660");
    export(DAEMON, list).expectSuccess();

    shell("chmod 640 $1", list);
    assertThat(export(NOBODY, list).output()).contains("left as it is");
    assertThat(access(list)).isEqualTo("1:2 640");
  }

  @Test
  void anExportWaitsForRootsLockAndIsNotShutOutByIt() throws IOException {
    Path list = top.resolve("own/list");
    shell(
        "mkdir own && umask 077 && bin/quillstone receipts --url $1 --out $2 && chown 65534 own $2",
        cluster.http("n1").url(),
        list);
    Path said = Files.createFile(top.resolve("said"));
    CompletableFuture<String> export;
    try (var held = FileChannel.open(top.resolve("own/.list.lock"), StandardOpenOption.WRITE)) {
      held.lock();
      Object[] line = line(NOBODY, "receipts", "--url", cluster.http("n1").url(), "--out", list);
      export = CompletableFuture.supplyAsync(() -> shell("\"$@\" >said 2>&1", line));
      await().until(() -> export.isDone() || Files.readString(said).contains("Waiting"));
      assertThat(export).as(Files.readString(said)).isNotDone();
    }
    export.join();

    assertThat(said).content().contains("0 receipts are in");
  }

  private static Program.Result export(int user, Path list) {
    return as(user, "receipts", "--url", cluster.http("n1").url(), "--out", list);
  }

  private static Program.Result as(int user, Object... arguments) {
    return Program.run(line(user, arguments));
  }

  /** The user has a group of its own, and is in the team. */
  private static Object[] line(int user, Object... arguments) {
    var line =
        new ArrayList<Object>(
            List.of(
                "setpriv",
                "--reuid=" + user,
                "--regid=" + user,
                "--groups=" + TEAM,
                "env",
                "-C",
                top,
                "-u",
                "QUILLSTONE_LIB",
                "bin/quillstone"));
    line.addAll(List.of(arguments));
    return line.toArray();
  }

  private static String access(Path file) {
    return shell("stat -c '%u:%g %a' $1", file).strip();
  }

  private static String shell(String script, Object... arguments) {
    return Program.run(
            Stream.concat(
                    Stream.of("env", "-C", top, "bash", "-c", script, "bash"), Stream.of(arguments))
                .toArray())
        .expectSuccess();
  }
}
