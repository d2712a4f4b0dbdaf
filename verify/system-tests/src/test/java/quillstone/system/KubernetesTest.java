package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quillstone.system.harness.Program.run;
import static quillstone.system.harness.RunningCluster.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Program;

/**
 * Does with the distribution's manifest what Kubernetes would. A pod is a process with a loopback
 * address of its own, and a copy of the container's files in which only paths and ports differ.
 */
class KubernetesTest {
  private static final int PODS = 3;

  @TempDir Path root;

  private final int port = FreePorts.block();
  private final Map<Integer, Process> running = new HashMap<>();
  private String manifest = "";

  @AfterEach
  void stop() {
    running.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void podsFormAClusterAndOneIsReplacedOnlyWithLeave() throws Exception {
    run(
            "tar",
            "-xzf",
            Program.HOME.resolve("clients/cli/target/quillstone-0.7.0.tar.gz"),
            "-C",
            root)
        .expectSuccess();
    Path unpacked = root.resolve("quillstone-0.7.0");
    manifest = Files.readString(unpacked.resolve("kubernetes.yml"));
    mountSecret(unpacked);
    for (int pod = 0; pod < PODS; pod++) {
      buildImage(unpacked, pod);
      start(pod, pod + 1);
    }
    IntStream.range(0, PODS).forEach(pod -> awaitReady(pod + 1));
    assertThat(call("PUT", "/archive/_doc/1?timeout=1m", "{}")).contains("created");

    assertThat(launch(2, 3, "exec:\\s+command").waitFor()).isZero();
    assertThat(call("PUT", "/_cluster/stop/quillstone-1", ""))
        .contains("quillstone-2", "has leave");
    running.get(2).destroy();
    running.get(2).waitFor();
    assertThat(isReady(3)).isFalse();
    assertThat(call("PUT", "/archive/_doc/2?timeout=1m", "{}")).contains("created");

    start(2, 4);
    awaitReady(4);
    assertThat(launch(1, 2, "exec:\\s+command").waitFor()).isZero();
    assertThat(call("GET", "/archive/_count?timeout=1m", "")).contains("\"count\":2");
  }

  @Test
  void theHookOutlastsFailuresAndLeavesTimeForACleanStop() throws IOException {
    Path source = Program.HOME.resolve("clients/cli/src/main/distribution");
    manifest = Files.readString(source.resolve("kubernetes.yml"));
    Path script = Files.copy(source.resolve("kubernetes"), root.resolve("kubernetes"));
    Path failsOnce =
        Files.writeString(
            root.resolve("quillstone"), "#!/bin/sh\necho \"$@\"\n! mkdir \"$0.asked\"\n");
    assertThat(failsOnce.toFile().setExecutable(true)).isTrue();

    String asked = run("env", "POD=quillstone-0", "bash", script, "may-stop").expectSuccess();

    int grace = Integer.parseInt(inManifest("terminationGracePeriodSeconds: (\\d+)"));
    assertThat(Pattern.compile("--wait-seconds (\\d+)").matcher(asked).results())
        .hasSize(2)
        .allMatch(wait -> Integer.parseInt(wait.group(1)) <= grace - 45);
  }

  private void mountSecret(Path unpacked) throws IOException {
    Path script = unpacked.resolve("bin/kubernetes");
    String secret = run(script, "secret", root.resolve("made"), PODS, "search").expectSuccess();
    Path mount = Files.createDirectory(root.resolve("secret"));
    for (Matcher entry = Pattern.compile("(?m)^  (\\S+): (\\S+)$").matcher(secret);
        entry.find(); ) {
      Files.write(mount.resolve(entry.group(1)), Base64.getDecoder().decode(entry.group(2)));
    }
    Files.writeString(root.resolve("hosts"), "");
  }

  private void buildImage(Path unpacked, int pod) throws IOException {
    String recipe = Files.readString(unpacked.resolve("Containerfile"));
    for (Matcher copy = Pattern.compile("COPY (\\S+) /(\\S+)").matcher(recipe); copy.find(); ) {
      Path target = filesOf(pod).resolve(copy.group(2));
      Files.createDirectories(target.getParent());
      run("cp", "-al", unpacked.resolve(copy.group(1)), target).expectSuccess();
    }
    Path script = Path.of(command(pod, "image: .*\\s+command").getFirst());
    String local =
        Files.readString(script)
            .replace(inManifest("credentials, mountPath: ([^,}]+)"), root + "/secret")
            .replace(inManifest("data, mountPath: ([^,}]+)"), filesOf(pod) + "/volume")
            .replace(":" + inManifest("httpGet: .*port: (\\d+)"), ":" + port)
            .replace(":" + inManifest("name: nodes, port: (\\d+)"), ":" + (port + 1));
    Files.delete(script);
    assertThat(Files.writeString(script, local).toFile().setExecutable(true)).isTrue();
  }

  /** A pod that starts again has another address. */
  private void start(int pod, int host) throws IOException {
    String name = "quillstone-" + pod + "." + inManifest("serviceName: (\\S+)");
    Path hosts = root.resolve("hosts");
    var lines = new ArrayList<>(Files.readAllLines(hosts));
    lines.removeIf(line -> line.endsWith(" " + name));
    lines.add(addressOf(host) + " " + name);
    Files.write(hosts, lines);
    running.put(pod, launch(pod, host, "image: .*\\s+command", "--warm-up=false"));
  }

  private Process launch(int pod, int host, String key, String... more) throws IOException {
    var builder =
        new ProcessBuilder(Stream.concat(command(pod, key).stream(), Stream.of(more)).toList());
    Map<String, String> env = builder.environment();
    env.remove("QUILLSTONE_LIB");
    env.put(inManifest("name: (\\w+), .*metadata.name"), "quillstone-" + pod);
    env.put(inManifest("name: (\\w+), .*status.podIP"), addressOf(host));
    env.put(inManifest("name: (\\w+), .*/zone"), "zone-" + pod);
    env.put("QUILLSTONE_HEAP", "384m");
    env.merge(
        "QUILLSTONE_JAVA_OPTS", " -Djdk.net.hosts.file=" + root.resolve("hosts"), String::concat);
    return builder.inheritIO().start();
  }

  private List<String> command(int pod, String key) {
    String words = inManifest(key + ": \\[\"(.*)\"]");
    return List.of((filesOf(pod) + words).split("\", \"", -1));
  }

  private void awaitReady(int host) {
    await().pollInterval(Duration.ofMillis(500)).atMost(PATIENCE).until(() -> isReady(host));
  }

  /** A probe checks no certificate, and has no key. */
  private boolean isReady(int host) {
    String url =
        "%s://%s:%d%s"
            .formatted(
                inManifest("httpGet: .*scheme: (\\w+)"),
                addressOf(host),
                port,
                inManifest("httpGet: .*path: ([^,}]+)"));
    return run("curl", "--noproxy", "*", "-fsk", url).exitCode() == 0;
  }

  /** Calls the first pod by the name of the clients' service. */
  private String call(String method, String path, String body) throws IOException {
    String service = "quillstone.search.svc:" + port;
    String key = Files.readString(root.resolve("made/keys/admin.key")).strip();
    return run(
            "curl",
            "--noproxy",
            "*",
            "-s",
            "-X",
            method,
            "--data-binary",
            body,
            "--cacert",
            root.resolve("made/ca.pem"),
            "-u",
            ":" + key,
            "--resolve",
            service + ":" + addressOf(1),
            "https://" + service + path)
        .expectSuccess();
  }

  private String inManifest(String pattern) {
    return Pattern.compile(pattern).matcher(manifest).results().findFirst().orElseThrow().group(1);
  }

  private Path filesOf(int pod) {
    return root.resolve("pod-" + pod);
  }

  private static String addressOf(int host) {
    return "127.0.0." + host;
  }
}
