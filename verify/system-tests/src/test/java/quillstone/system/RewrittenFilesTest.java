package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.Program.quillstone;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.system.harness.Program;
import quillstone.system.harness.RunningCluster;

/** What commands do to the operator's files and folders. */
class RewrittenFilesTest {
  private static final int NOBODY = 65_534;

  @TempDir Path folder;

  @Test
  void aRevocationThatFailedHalfWayCanBeRepeated() throws IOException {
    credentials("--node", "n1=a,n2=b,n3=c", "--key", "feed=write", "--key", "clerk=read")
        .expectSuccess();
    Path blocked = keysOf("n2");
    Path aside = Files.move(blocked, folder.resolve("aside"));
    Files.createDirectories(blocked.resolve("in the way"));

    assertThat(credentials("--revoke", "feed", "--revoke", "clerk").exitCode()).isEqualTo(1);
    Files.delete(blocked.resolve("in the way"));
    Files.delete(blocked);
    Files.move(aside, blocked);
    String others = Files.readString(keysOf("n1")) + Files.readString(keysOf("n3"));
    credentials("--revoke", "feed", "--revoke", "clerk").expectSuccess();

    assertThat(others + Files.readString(blocked))
        .contains("admin")
        .doesNotContain("feed", "clerk");
    assertThat(folder.resolve("keys/feed.key")).doesNotExist();
    assertThat(credentials("--revoke", "mistyped", "--revoke", "write").output())
        .contains("no key called mistyped");
    assertThat(blocked).content().doesNotContain("\"write\"");
  }

  @Test
  void aCertificateHasEveryNameThatItsNodeWasEverGiven() throws IOException, CertificateException {
    credentials("--node", "n1=search-01,n2=b", "--node", "n1=Search.example.org").expectSuccess();
    credentials("--node", "n1=10.0.0.1,n1=search-01").expectSuccess();

    try (var pem = Files.newInputStream(folder.resolve("nodes/n1/node.pem"))) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
      assertThat(certificate.getSubjectAlternativeNames())
          .<Object>map(List::getLast)
          .containsExactly("search-01", "search.example.org", "10.0.0.1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--node n1=https://a:9400",
        "--node n1=a:9400",
        "--node n1=a,b",
        "--node n1=",
        "--key k=read --key k=admin"
      })
  void credentialsThatWouldNotBeWhatWasMeantAreNotMade(String options) {
    assertThat(credentials(options.split(" ")).exitCode()).isEqualTo(1);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aNodeCanStillReadItsCredentials() throws IOException {
    credentials("--node", "n1=a").expectSuccess();
    Path key = folder.resolve("nodes/n1/node.key");
    var ofList = restrict(keysOf("n1"), "r--------");
    var ofKey = restrict(key, "rw-r-----");

    credentials("--revoke", "write", "--node", "n1=b").expectSuccess();

    assertThat(keysOf("n1")).content().doesNotContain("\"write\"");
    assertThat(List.of(access(keysOf("n1")), access(key))).containsExactly(ofList, ofKey);
  }

  @Test
  void anExportKeepsItsReadersAndTouchesNoOtherFile() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("c"), 3, 1, "--heap", "512m")) {
      Path list = Files.createFile(folder.resolve("list"));
      Path beside = Files.writeString(folder.resolve("list.new"), "another list");
      var before = restrict(list, "rw-r-----");

      quillstone("receipts", "--dir", cluster.folder(), "--out", list).expectSuccess();

      assertThat(list).content().contains("as_of");
      assertThat(beside).hasContent("another list");
      assertThat(access(list)).isEqualTo(before);
      assertThat(Files.getPosixFilePermissions(folder.resolve(".list.lock")))
          .isEqualTo(PosixFilePermissions.fromString("rw-r--r--"));

      Path fresh = folder.resolve("fresh");
      Program.run(
              "sh",
              "-c",
              "umask 022 && exec \"$@\"",
              "sh",
              Program.HOME.resolve("bin/quillstone"),
              "receipts",
              "--dir",
              cluster.folder(),
              "--out",
              fresh)
          .expectSuccess();
      assertThat(Files.getPosixFilePermissions(fresh))
          .as("a new list")
          .isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
    }
  }

  @Test
  void aRenamedFolderStopsItsNodesAndACopyStopsNone() throws IOException {
    Path old = folder.resolve("old");
    Path renamed = folder.resolve("renamed");
    Path copy = Files.createDirectory(folder.resolve("copy"));
    try (var cluster = new RunningCluster(old, 3, 1, "--heap", "512m")) {
      var nodes =
          cluster.names().stream()
              .map(name -> ProcessHandle.of(cluster.pid(name)).orElseThrow())
              .toList();
      Files.copy(old.resolve("cluster.json"), copy.resolve("cluster.json"));
      Files.move(old, renamed);
      try {
        quillstone("cluster", "down", "--dir", copy).expectSuccess();
        assertThat(nodes).allMatch(RewrittenFilesTest::runs);
        quillstone("cluster", "down", "--dir", renamed).expectSuccess();
        assertThat(nodes).noneMatch(RewrittenFilesTest::runs);
      } finally {
        Files.move(renamed, old);
      }
    }
  }

  @Test
  void aSettingThatWouldNotCountIsRefused() throws IOException {
    try (var cluster = new RunningCluster(folder.resolve("c"), 3, 1, "--heap", "512m")) {
      for (String slip :
          List.of(
              "--set=shards=5", "--set=collection=other", "--set=restoring=true", "--copysets=2")) {
        assertThat(quillstone("cluster", "up", "--dir", cluster.folder(), slip).exitCode())
            .as(slip)
            .isEqualTo(1);
      }
      assertThat(cluster.setting("n1", "shards")).isEqualTo("1");
    }
  }

  /** A process that has ended has no arguments, even before it is reaped. */
  private static boolean runs(ProcessHandle process) {
    return process.info().arguments().isPresent();
  }

  /** Sets the permissions, and gives the file to another user if this one may. */
  private static Map<String, Object> restrict(Path file, String permissions) throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(permissions));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", NOBODY);
      Files.setAttribute(file, "unix:gid", NOBODY);
    }
    return access(file);
  }

  private static Map<String, Object> access(Path file) throws IOException {
    return Files.readAttributes(file, "unix:uid,gid,mode");
  }

  private Path keysOf(String node) {
    return folder.resolve("nodes/" + node + "/api-keys.json");
  }

  private Program.Result credentials(String... options) {
    var line = new ArrayList<Object>(List.of("credentials", "--out", folder));
    line.addAll(List.of(options));
    return quillstone(line.toArray());
  }
}
