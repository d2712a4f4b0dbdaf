package quillstone.model.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.wire.Codec;

class VersionTest {
  private static final Stamp LOW = new Stamp(1, 9, 9);
  private static final Stamp HIGH = new Stamp(2, 1, 1);
  private static final Codec<Change> CHANGES = Codec.of(Change.class);

  @Test
  void eachComponentOutranksAllThatFollowIt() {
    List<Version> ascending =
        List.of(
            Version.NONE,
            new Version(false, 0, 0, LOW, null, 9),
            new Version(false, 0, 0, LOW, LOW, 0),
            new Version(false, 0, 0, LOW, HIGH, 0),
            new Version(false, 0, 0, HIGH, null, 0),
            new Version(false, 0, 5, LOW, null, 0),
            new Version(false, 1, 0, LOW, null, 0),
            new Version(true, 0, 0, LOW, null, 0));

    for (int i = 0; i < ascending.size(); i++) {
      for (int j = 0; j < ascending.size(); j++) {
        assertThat(ascending.get(i).isAbove(ascending.get(j))).isEqualTo(i > j);
        assertThat(ascending.get(i).equals(ascending.get(j))).isEqualTo(i == j);
      }
    }
  }

  @Test
  void theCountOfFieldsIsNoPartOfItsIdentity() {
    var founding = new Version(false, 3, 5, LOW, HIGH, 0);

    assertThat(new Version(false, 3, 5, LOW, HIGH, 7))
        .isEqualTo(founding)
        .isEqualByComparingTo(founding)
        .hasSameHashCodeAs(founding);
  }

  @Test
  void aPlainVersionHasTheBytesThatEarlierLogsHold() {
    assertThat(Codec.of(Version.class).encode(new Version(false, 5, new Stamp(2, 3, 4))))
        .isEqualTo(HexFormat.of().parseHex("000a040608"));
  }

  @Test
  void aChangeKeepsEveryComponent() {
    var version = new Version(false, 3, 5, LOW, HIGH, 7);
    var change = new Change(Key.of("filing", 4), version, new byte[0]);

    assertThat(CHANGES.decode(CHANGES.encode(change)).version()).hasToString(version.toString());
  }
}
