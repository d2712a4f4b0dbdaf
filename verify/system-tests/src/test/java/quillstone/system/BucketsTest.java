package quillstone.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static quillstone.system.harness.S3Server.SECRET;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import quillstone.system.harness.JsonCalls;
import quillstone.system.harness.Program;
import quillstone.system.harness.RoughLink;
import quillstone.system.harness.RoughLink.Fate;
import quillstone.system.harness.RunningCluster;
import quillstone.system.harness.S3Server;

/** Backups and lists in a real object store, behind a link that fails. */
@SuppressWarnings("NullAway.Init")
class BucketsTest {
  private static final String NO_LIST = "--no-takedowns-since-backup";

  /** Of random text. Eighty of them in a shard take an upload of two parts. */
  private static final int LARGE_BYTES = 128 << 10;

  @TempDir static Path folder;
  private static S3Server s3;
  private static RunningCluster cluster;
  private static JsonCalls calls;

  @BeforeAll
  static void start() throws IOException {
    s3 = new S3Server(folder.resolve("s3"));
    cluster = new RunningCluster(folder.resolve("cluster"), 3, 1);
    calls = new JsonCalls(cluster.http("n1"));
    create("large", 1);
    var random = new SplittableRandom(1);
    IntStream.range(0, 80).forEach(i -> put("large", "d" + i, text(random, LARGE_BYTES)));
    create("small", 2);
    IntStream.range(0, 10).forEach(i -> put("small", "d" + i, "text"));
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = s3;
        var _ = cluster) {}
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 1));
  }

  /** The model is a map. A third of all requests fail, each in a way that a retry can mend. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aChainOfBackupsRestoresAsItsIndexWas(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    SplittableRandom faults = random.split();
    String index = "chain" + seed;
    create(index, 2);
    var model = new TreeMap<String, String>();
    IntStream.range(0, 160).forEach(i -> model.put("d" + i, text(random, LARGE_BYTES)));
    model.forEach((id, text) -> put(index, id, text));
    List<Fate> fates = List.of(Fate.THROTTLED, Fate.DROPPED, Fate.UNANSWERED);
    Function<String, Fate> rough =
        line -> {
          if (faults.nextInt(3) > 0) {
            return Fate.PASSES;
          }
          Fate inBody = line.startsWith("PUT") ? Fate.BODY_DAMAGED : Fate.ANSWER_CUT;
          return faults.nextBoolean() ? inBody : fates.get(faults.nextInt(fates.size()));
        };

    try (var link = new RoughLink(s3, rough)) {
      String full = at(index + "/full day");
      String next = at(index + "/later/\u00e9+1");
      run(link.url(), "backup", index, full, "--part=2/2").expectSuccess();
      run(link.url(), "backup", index, full, "--resume").expectSuccess();
      for (int i = 0; i < 30; i++) {
        String id = "d" + random.nextInt(200);
        if (random.nextBoolean()) {
          model.put(id, text(random, 1 + random.nextInt(100)));
          put(index, id, model.get(id));
        } else if (model.remove(id) != null) {
          calls.ok("DELETE /%s/_doc/%s".formatted(index, id), "");
        }
      }
      run(link.url(), "backup", index, next, "--base", full).expectSuccess();
      calls.ok("POST /%s/_takedown/%s".formatted(index, model.pollFirstEntry().getKey()), "");
      String list = at(index + "/takedowns.ndjson");
      run(link.url(), "receipts", index, "--out", list).expectSuccess();
      run(link.url(), "restore", index + "-2", next, "--takedowns", list, "--lineage=separate")
          .expectSuccess();
    }

    assertThat(contentsOf(index + "-2").equals(model)).as("it has just the model's").isTrue();
    assertThat(s3.keysBelow(index + "/full day/")).hasSize(6);
    assertThat(s3.openUploadsBelow(index + "/")).isZero();
    assertThat(calls.http().get("/_cluster/health/" + index).text()).contains("backup_age_seconds");
  }

  @Test
  void aBackupThatIsCutShortPassesForNoneUntilItIsResumed() throws IOException {
    try (var link =
        new RoughLink(
            s3, line -> line.matches("(POST|DELETE).*uploadId.*") ? Fate.FORBIDDEN : Fate.PASSES)) {
      assertThat(run(link.url(), "backup", "large", at("cut")).output()).contains("AccessDenied");
    }
    assertThat(s3.openUploadsBelow("cut/")).isOne();
    assertThat(verify(at("cut")).output()).contains("no complete backup");
    assertThat(run(s3.url(), "backup", "large", at("cut")).output()).contains("--resume");

    run(s3.url(), "backup", "large", at("cut"), "--resume").expectSuccess();

    assertThat(verify(at("cut")).expectSuccess()).contains("80 documents");
    assertThat(s3.keysBelow("cut/")).hasSize(4);
    assertThat(s3.openUploadsBelow("cut/")).isZero();
  }

  @Test
  void aCommandThatWakesLateHarmsNoWholeBackup() throws IOException {
    var stalled = new CompletableFuture<Boolean>();
    var woken = new CompletableFuture<Fate>();
    try (var link =
        new RoughLink(
            s3,
            line ->
                line.matches("PUT.*backup.json.*") && stalled.complete(true)
                    ? woken.join()
                    : Fate.PASSES)) {
      var late =
          CompletableFuture.supplyAsync(() -> run(link.url(), "backup", "small", at("race")));
      var _ = CompletableFuture.anyOf(stalled, late).join();
      s3.delete("race/shard-00000.done");
      put("small", "d0", "edited");
      run(s3.url(), "backup", "small", at("race"), "--resume").expectSuccess();
      woken.complete(Fate.PASSES);

      assertThat(late.join().output()).contains("by another command");
    }
    verify(at("race")).expectSuccess();
  }

  @ParameterizedTest
  @CsvSource({"small, PUT.*zst.*", "small, PUT.*backup.json.*", "large, POST.*uploadId.*"})
  void anUploadThatAGatewayAnswersDoesNotCount(String index, String request) throws IOException {
    try (var link =
        new RoughLink(s3, line -> line.matches(request) ? Fate.INTERCEPTED : Fate.PASSES)) {
      assertThat(run(link.url(), "backup", index, at("gateway" + request.length())).output())
          .contains("not the store's confirmation");
    }
  }

  @Test
  void aCallIsMadeAnewOnceItsCredentialsHaveExpired() throws IOException {
    var uploads = new AtomicInteger();
    try (var link =
        new RoughLink(
            s3,
            line ->
                line.startsWith("PUT") && uploads.incrementAndGet() == 1
                    ? Fate.EXPIRED
                    : Fate.PASSES)) {
      run(link.url(), "backup", "small", at("role")).expectSuccess();
    }
  }

  @Test
  void theMappingFollowsTheSealAndAResumeSuppliesIt() throws IOException {
    try (var link =
        new RoughLink(
            s3, line -> line.matches("PUT.*mapping.json.*") ? Fate.FORBIDDEN : Fate.PASSES)) {
      assertThat(run(link.url(), "backup", "small", at("sealed")).exitCode()).isOne();
    }
    assertThat(s3.keysBelow("sealed/")).contains("sealed/backup.json");
    calls.ok("PUT /small/_mapping", "{'properties':{'judge':{'type':'keyword'}}}");

    run(s3.url(), "backup", "small", at("sealed"), "--resume").expectSuccess();

    verify(at("sealed")).expectSuccess();
    assertThat(s3.get("sealed/mapping.json")).asString(UTF_8).doesNotContain("judge");
  }

  @Test
  void damageIsNamedAndNeverRestored() throws IOException {
    run(s3.url(), "backup", "large", at("damaged")).expectSuccess();
    var reads = new AtomicInteger();
    try (var link =
        new RoughLink(
            s3,
            line ->
                line.matches("GET.*zst.*") && reads.incrementAndGet() > 1
                    ? Fate.ANSWER_DAMAGED
                    : Fate.PASSES)) {
      assertThat(run(link.url(), "restore", "unsound", at("damaged"), NO_LIST).output())
          .contains("damaged on its way");
    }
    String key =
        s3.keysBelow("damaged/").stream().filter(it -> it.endsWith(".zst")).findAny().orElseThrow();
    byte[] content = s3.get(key);
    content[content.length - 9] ^= 1;
    s3.put(key, content);
    assertThat(verify(at("damaged")).output()).contains(key + " is damaged");
    s3.delete(key);
    assertThat(verify(at("damaged")).output()).contains(key + " is missing");
  }

  /** A page of a listing has 1,000 keys. */
  @Test
  void whatIsOnALaterPageOfAListingCounts() {
    run(s3.url(), "backup", "small", at("paged")).expectSuccess();
    IntStream.range(0, 1001).parallel().forEach(i -> s3.put("paged/a" + i, new byte[1]));
    assertThat(run(s3.url(), "backup", "small", at("paged"), "--resume").output())
        .contains("not empty");

    s3.delete("paged/backup.json");
    run(s3.url(), "backup", "small", at("paged"), "--resume").expectSuccess();
    assertThat(s3.keysBelow("paged/shard-")).hasSize(4);
    assertThat(s3.keysBelow("paged/a")).hasSize(1001);
  }

  @Test
  void aListIsReplacedOnlyByOneThatHasAllOfIt() throws IOException {
    calls.ok("POST /archive/_takedown/sealed", "");
    run(s3.url(), "receipts", "archive", "--out", at("list")).expectSuccess();
    assertThat(run(s3.url(), "receipts", "small", "--out", at("list")).output())
        .contains("the list of archive");
    run(s3.url(), "takedown", "archive", "--file", at("list")).expectSuccess();
    Path key =
        Files.writeString(folder.resolve("key"), calls.http().get("/_cluster/public_key").text());
    command(SECRET, "verify-receipts", at("list"), "--public-key", key, "--endpoint", s3.url())
        .expectSuccess();

    Function<String, Fate> overtaken =
        line -> {
          if (line.startsWith("PUT")) {
            s3.put("list", "newer".getBytes(UTF_8));
          }
          return Fate.PASSES;
        };
    try (var link = new RoughLink(s3, overtaken)) {
      assertThat(run(link.url(), "receipts", "archive", "--out", at("list")).output())
          .contains("by another command");
    }
    assertThat(s3.get("list")).asString(UTF_8).isEqualTo("newer");
  }

  @Test
  void aCopyInAFolderIsABackupTooAndHasNoSecret() throws IOException {
    run(s3.url(), "backup", "small", at("copied")).expectSuccess();
    Files.createDirectories(folder.resolve("copied"));
    for (String key : s3.keysBelow("copied/")) {
      assertThat(s3.get(key)).asString(UTF_8).doesNotContain(SECRET);
      Files.write(folder.resolve(key), s3.get(key));
    }
    Program.quillstone("verify-backup", folder.resolve("copied")).expectSuccess();
    assertThat(
            run(s3.url(), "backup", "small", at("mixed"), "--base", folder.resolve("copied"))
                .output())
        .contains("same bucket");
  }

  @Test
  void aSlipIsNamed() throws IOException {
    String endpoint = "--endpoint=" + s3.url();
    assertThat(command("a-wrong-secret", "verify-backup", at("none"), endpoint).output())
        .contains("403")
        .doesNotContain("a-wrong-secret");
    assertThat(command("", "verify-backup", at("none"), endpoint).output())
        .contains("no credentials");
    assertThat(verify("s3://no-such-bucket/monday").output()).contains("NoSuchBucket");
    var closed = new RoughLink(s3, _ -> Fate.PASSES);
    closed.close();
    assertThat(run(closed.url(), "backup", "small", at("none")).output()).contains("cannot reach");
  }

  private static void create(String index, int shards) {
    calls.ok(
        "PUT /" + index,
        "{'settings':{'number_of_shards':%d},'mappings':{'dynamic':false}}".formatted(shards));
  }

  private static void put(String index, String id, String text) {
    calls.ok("PUT /%s/_doc/%s".formatted(index, id), "{'text':'" + text + "'}");
  }

  private static String text(SplittableRandom random, int bytes) {
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  private static Map<String, String> contentsOf(String index) {
    var contents = new TreeMap<String, String>();
    for (String id : calls.ids(index, "{'size':1000,'_source':false}")) {
      contents.put(
          id, calls.ok("GET /%s/_doc/%s".formatted(index, id), "").at("/_source/text").asText());
    }
    return contents;
  }

  private static String at(String key) {
    return "s3://" + S3Server.BUCKET + "/" + key;
  }

  private static Program.Result verify(String place) {
    return command(SECRET, "verify-backup", place, "--endpoint", s3.url());
  }

  private static Program.Result run(String endpoint, String name, String index, Object... rest) {
    Object[] start = {
      name, "--dir", cluster.folder(), "--collection", index, "--endpoint", endpoint
    };
    return command(SECRET, Stream.of(start, rest).flatMap(Stream::of).toArray());
  }

  private static Program.Result command(String secret, Object... words) {
    Object[] program = {Program.HOME.resolve("bin/quillstone")};
    return Program.run(
        Stream.of(S3Server.environment(secret).toArray(), program, words)
            .flatMap(Stream::of)
            .toArray());
  }
}
