package quillstone.records.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.model.document.Change;
import quillstone.model.document.Head;
import quillstone.model.document.Key;
import quillstone.model.document.Stamp;
import quillstone.model.document.Version;
import quillstone.model.document.Write;
import quillstone.model.schema.LineageIdentity;
import quillstone.records.listing.KnownVersions;
import quillstone.records.listing.Page;

class BackupTest {
  @TempDir Path root;
  private final NavigableMap<String, Change> shard = new TreeMap<>(VersionList.ID_ORDER);
  private final SplittableRandom random = new SplittableRandom(1);
  private int copied;
  private List<String> leftOut = List.of();

  @Test
  void aShardsNoteNamesACopyThatWasLeftOutOfJustOnePage() throws Exception {
    IntStream.range(0, 3 * KnownVersions.MAX_COUNT).forEach(i -> change("id" + i));
    var folder = new BackupFolder(root.resolve("backup"));
    folder.create(/* mayBeBegun= */ false);

    folder.write(
        0,
        null,
        new BackupFolder.Author("", new Origin("aa", List.of(), null, LineageIdentity.NONE), null),
        (after, known) -> {
          leftOut = copied == KnownVersions.MAX_COUNT ? List.of("n1") : List.of();
          return page(after, known);
        });

    assertThat(folder.soundNote(0, folder.create(true)))
        .extracting("origin.leftOut")
        .isEqualTo(List.of("n1"));
  }

  @Test
  void ofPartsThatAreGatheredInAnyOrderTheLatestCountsOrNone() throws Exception {
    var gathered = new BackupFolder(root.resolve("gathered"));
    gathered.create(/* mayBeBegun= */ false);
    writePart("monday");
    change("new");
    BackupFolder.Note latest = writePart("tuesday");

    for (String day : List.of("tuesday", "monday")) {
      for (String name : new FolderStore(root.resolve(day)).prepare()) {
        Files.copy(
            root.resolve(day, name),
            root.resolve("gathered", name),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }

    assertThat(gathered.soundNote(0, gathered.create(true))).isEqualTo(latest);
    Files.delete(root.resolve("gathered", "shard-00000." + latest.part().attempt() + ".zst"));
    assertThat(gathered.soundNote(0, gathered.create(true))).isNull();
  }

  private BackupFolder.Note writePart(String name) throws Exception {
    var folder = new BackupFolder(root.resolve(name));
    folder.create(/* mayBeBegun= */ true);
    return folder.write(0, null, new BackupFolder.Author("", null, 0L), this::page);
  }

  @Test
  void eachOfAChainReadsAsTheShardWasAndCopiesOnlyWhatDiffers() throws Exception {
    var states = new ArrayList<List<String>>();
    for (int day = 0; day < 5; day++) {
      var changed = new HashSet<String>();
      for (int i = 0; i < (day == 0 ? 5_000 : day == 3 ? 0 : 300); i++) {
        changed.add(
            change(List.of("a", "\uFF21", "\uD83D\uDE00").get(i % 3) + random.nextInt(2_000)));
      }
      // As after an accepted loss.
      changed.remove(shard.pollFirstEntry().getKey());
      copied = 0;

      take("day" + day, day == 0 ? null : "day" + (day - 1));

      assertThat(copied).isBetween(changed.size(), changed.size() + 1);
      states.add(shard.values().stream().map(Bundle::writeOf).map(BackupTest::describe).toList());
    }
    for (int day = 0; day < states.size(); day++) {
      assertThat(contentsOf("day" + day)).isEqualTo(states.get(day));
    }
  }

  @Test
  void aBaseThatIsDamagedMissingOrReplacedIsNamed() throws Exception {
    change("filing");
    take("full", null);
    take("next", "full");

    Files.write(root.resolve("full/shard-00000.zst"), new byte[] {1}, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> Backup.open(root.resolve("next")).verify(0))
        .hasMessageContaining("full/shard-00000.zst is damaged");

    Files.move(root.resolve("full"), root.resolve("away"));
    assertThatThrownBy(() -> Backup.open(root.resolve("next")))
        .hasMessageContaining("needs its base");

    change("filing");
    take("full", null);
    assertThatThrownBy(() -> Backup.open(root.resolve("next")))
        .hasMessageContaining("now has another backup");
  }

  @ParameterizedTest
  @ValueSource(strings = {"full", "next"})
  void itIsReadWithoutItsListsOfIds(String name) throws Exception {
    IntStream.range(0, 3_000).forEach(i -> change("d" + i));
    take("full", null);
    IntStream.range(0, 2_000).forEach(_ -> change("d" + random.nextInt(5_000)));
    take("next", "full");
    List<String> whole = contentsOf(name);

    Files.delete(root.resolve("full/shard-00000.versions"));
    Files.write(root.resolve("next/shard-00000.versions"), new byte[] {1});

    assertThat(contentsOf(name)).hasSizeGreaterThanOrEqualTo(3_000).isEqualTo(whole);
    assertThatThrownBy(() -> Backup.open(root.resolve(name)).verifyIds(0))
        .hasMessageContaining("shard-00000.versions");
  }

  @Test
  void anIdThatWasLostDoesNotComeBackForWantOfTheList() throws Exception {
    change("kept");
    change("lost");
    take("full", null);
    shard.remove("lost");
    take("next", "full");

    Files.write(root.resolve("next/shard-00000.versions"), new byte[] {1});

    assertThatThrownBy(() -> Backup.open(root.resolve("next")).verify(0))
        .hasMessageContaining("next/shard-00000.versions is damaged");
  }

  @Test
  void aCommandThatWakesLateChangesNothingOfASealedBackup() throws Exception {
    change("filing");
    var late = new BackupFolder(root.resolve("full"));
    late.create(/* mayBeBegun= */ false);
    take("full", null);
    List<String> sealed = contentsOf("full");
    change("later");

    BackupFolder.Note note =
        late.write(0, null, new BackupFolder.Author("", null, null), this::page);

    assertThatThrownBy(() -> late.seal(manifestOf(note, null))).hasMessageContaining("another");
    assertThatThrownBy(() -> late.store().conclude("backup.json", new byte[1]))
        .hasMessageContaining("another");
    assertThat(contentsOf("full")).isEqualTo(sealed);
    assertThat(root.resolve("full").toFile().list())
        .containsExactlyInAnyOrder(
            "backup.json", "mapping.json", "shard-00000.zst", "shard-00000.versions");
  }

  @Test
  void everyFileIsForcedBeforeTheSealWhoeverPutItThere() throws Exception {
    change("filing");
    var real = new FolderStore(root.resolve("full"));
    var calls = new ArrayList<String>();
    InvocationHandler recorder =
        (_, method, arguments) -> {
          calls.add(method.getName() + (arguments == null ? "" : arguments[0]));
          return method.invoke(real, arguments);
        };
    Class<?>[] types = {BackupStore.class};
    var store = (BackupStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, recorder);
    new BackupFolder(real).create(/* mayBeBegun= */ false);
    BackupFolder.Note note =
        new BackupFolder(real).write(0, null, new BackupFolder.Author("", null, null), this::page);

    new BackupFolder(store).seal(manifestOf(note, null));

    assertThat(String.join(" ", calls))
        .containsPattern("force\\[(shard-00000.(zst|versions)(, )?){2}] concludebackup.json");
  }

  @Test
  void noFlippedBitOfTheManifestChangesWhatItSays() throws Exception {
    change("filing");
    take("full", null);
    var folder = new BackupFolder(root.resolve("full"));
    Manifest sound = folder.manifest();
    Path file = root.resolve("full/backup.json");
    byte[] whole = Files.readAllBytes(file);

    for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      try {
        assertThat(folder.manifest()).isEqualTo(sound);
      } catch (IOException refusal) {
        assertThat(refusal).hasMessageContaining("backup.json");
      }
    }
  }

  private List<String> contentsOf(String name) throws Exception {
    Backup backup = Backup.open(root.resolve(name));
    var read = new ArrayList<String>();
    backup.verify(0);
    backup.read(0, (_, bundle) -> bundle.writes().forEach(write -> read.add(describe(write))));
    return read;
  }

  /** Its stamp is as likely to be below those of earlier changes as above. */
  private String change(String id) {
    var version =
        new Version(
            random.nextInt(10) == 0, 0, new Stamp(1, random.nextInt(99), random.nextLong()));
    shard.put(
        id,
        new Change(
            new Key(0, id),
            version,
            ("" + random.nextInt()).repeat(random.nextInt(5) * 50).getBytes(UTF_8)));
    return id;
  }

  private void take(String name, String baseName) throws Exception {
    var folder = new BackupFolder(root.resolve(name));
    Backup base = baseName == null ? null : Backup.open(root.resolve(baseName));
    folder.create(/* mayBeBegun= */ false);
    BackupFolder.Note note =
        folder.write(0, base, new BackupFolder.Author("", null, null), this::page);
    assertThat(folder.soundNote(0, folder.create(true))).isEqualTo(note);
    var link =
        base == null ? null : new Manifest.Base("../" + baseName, base.manifest().fingerprint());
    folder.seal(manifestOf(note, link));
  }

  private static Manifest manifestOf(BackupFolder.Note note, Manifest.@Nullable Base link) {
    return new Manifest(
        Manifest.FORMAT,
        "archive",
        null,
        note.began(),
        1,
        new ObjectMapper().createObjectNode(),
        Map.of(),
        List.of(note.part()),
        "",
        link);
  }

  private BackupPage page(String after, KnownVersions known) {
    List<Change> all =
        shard.tailMap(after, false).values().stream().limit(KnownVersions.MAX_COUNT).toList();
    Predicate<Head> isKnown = known.asTest();
    List<Change> changed = all.stream().filter(change -> !isKnown.test(change.head())).toList();
    copied += changed.size();
    Key next = all.size() == KnownVersions.MAX_COUNT ? all.getLast().key() : null;
    return BackupPage.decode(
        BackupPage.of(
                new Page(changed, next, all.stream().map(Change::head).filter(isKnown).toList()),
                leftOut)
            .encode());
  }

  private static String describe(Write write) {
    return write.id() + " " + write.action() + " " + Arrays.hashCode(write.body());
  }
}
