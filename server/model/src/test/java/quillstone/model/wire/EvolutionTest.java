package quillstone.model.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two releases' declarations of one format, which must read each other's bytes. */
class EvolutionTest {
  private interface Old {
    enum Colour {
      @Tag(0)
      RED,
      @Tag(1)
      BLUE
    }

    sealed interface Shape {}

    @Tag(1)
    record Dot() implements Shape {}

    @Tag(2)
    record Box(Corner corner) implements Shape {}

    record Corner(long x) {}

    record Drawing(Colour colour, List<Shape> shapes) {}
  }

  /** Everything is renamed or reordered, and each record has grown. */
  private interface New {
    enum Hue {
      @Tag(2)
      GREEN,
      @Tag(1)
      AZURE,
      @Tag(0)
      CRIMSON
    }

    sealed interface Figure {}

    @Tag(3)
    record Line() implements Figure {}

    @Tag(2)
    record Square(@Added(1) int side, Vertex vertex) implements Figure {}

    @Tag(1)
    record Point(@Added(1) boolean bold) implements Figure {}

    record Vertex(long x, @Added(1) int y, @Added(2) String label) {}

    record Picture(
        Hue hue,
        List<Figure> figures,
        @Added(1) @Nullable Picture inset,
        @Added(2) List<Vertex> pins) {}
  }

  private static final Codec<Old.Drawing> OLD = Codec.of(Old.Drawing.class);
  private static final Codec<New.Picture> NEW = Codec.of(New.Picture.class);

  /** The number 64 is the bytes 0x80 0x01, as near as a value comes to announcing a component. */
  private static final Old.Drawing DRAWING =
      new Old.Drawing(
          Old.Colour.BLUE, List.of(new Old.Dot(), new Old.Dot(), new Old.Box(new Old.Corner(64))));

  private static final New.Picture BARE = picture(false, 0, 0, "", null, List.of());

  private static New.Picture picture(
      boolean bold,
      int side,
      int y,
      String label,
      New.@Nullable Picture inset,
      List<New.Vertex> pins) {
    return new New.Picture(
        New.Hue.AZURE,
        List.of(
            new New.Point(false),
            new New.Point(bold),
            new New.Square(side, new New.Vertex(64, y, label))),
        inset,
        pins);
  }

  private static New.Picture randomPicture(Random random) {
    return picture(
        random.nextBoolean(),
        random.nextInt(2) * 7,
        random.nextInt(2) * 9,
        random.nextBoolean() ? "" : "north",
        random.nextBoolean() ? null : randomPicture(random),
        random.nextBoolean() ? List.of() : List.of(new New.Vertex(1, 2, "")));
  }

  @Test
  void oldBytesAreReadWithEmptyValuesAndEmptyValuesTakeNoBytes() {
    assertThat(NEW.decode(OLD.encode(DRAWING))).isEqualTo(BARE);
    assertThat(NEW.encode(BARE)).isEqualTo(OLD.encode(DRAWING));
  }

  @Test
  void anAddedComponentReachesItsOwnRecordAndAnOlderReaderSkipsIt() {
    var random = new Random(1);
    for (int round = 0; round < 1_000; round++) {
      New.Picture picture = randomPicture(random);

      assertThat(NEW.decode(NEW.encode(picture))).isEqualTo(picture);
      assertThat(OLD.decode(NEW.encode(picture))).isEqualTo(DRAWING);
    }
  }

  @Test
  void anOlderReaderRefusesANewCaseOrConstant() {
    for (New.Picture picture :
        List.of(
            new New.Picture(New.Hue.GREEN, List.of(), null, List.of()),
            new New.Picture(New.Hue.CRIMSON, List.of(new New.Line()), null, List.of()))) {
      assertThatThrownBy(() -> OLD.decode(NEW.encode(picture)))
          .isInstanceOf(MalformedException.class)
          .hasMessageContaining("unknown tag");
    }
  }

  @Test
  void damagedBytesDecodeOrAreRefusedAndNothingElse() {
    var random = new Random(2);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = NEW.encode(randomPicture(random));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(NEW.decode(bytes)).isNotNull();
      } catch (MalformedException _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void addedComponentsCountTowardsTheLimitOnNesting() {
    New.Picture deep = BARE;
    for (int i = 0; i < 300; i++) {
      deep = picture(false, 0, 0, "", deep, List.of());
    }
    byte[] bytes = NEW.encode(deep);

    assertThatThrownBy(() -> NEW.decode(bytes)).hasMessageContaining("nest deeper");
  }

  @Test
  void aDeclarationThatLeavesItsFormatOpenIsRefused() {
    enum Untagged {
      ONE
    }
    enum Clashing {
      @Tag(1)
      ONE,
      @Tag(1)
      TWO
    }
    record Twice(int id, @Added(1) int a, @Added(1) int b) {}
    record NoEmptyValue(int id, @Added(1) Old.Corner corner) {}
    record NothingRequired(@Added(1) int a) {}

    assertThatThrownBy(() -> Codec.of(Untagged.class)).hasMessageContaining("needs a @Tag");
    assertThatThrownBy(() -> Codec.of(Clashing.class)).hasMessageContaining("tag 1 twice");
    assertThatThrownBy(() -> Codec.of(Twice.class)).hasMessageContaining("tag 1 twice");
    assertThatThrownBy(() -> Codec.of(NoEmptyValue.class)).hasMessageContaining("@Nullable");
    assertThatThrownBy(() -> Codec.of(NothingRequired.class)).hasMessageContaining("not @Added");
  }
}
