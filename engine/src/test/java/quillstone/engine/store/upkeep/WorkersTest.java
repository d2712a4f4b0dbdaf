package quillstone.engine.store.upkeep;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import quillstone.engine.io.CorruptSectionException;

/** Replication stops the node for an {@link Error}, and makes any other failed call again. */
class WorkersTest {
  @Test
  void aPageThatIsNotDeliveredFailsTheCallWithAnException() {
    assertThatThrownBy(() -> failWith(new InternalError("a fault in an unsafe memory access")))
        .hasCauseInstanceOf(CorruptSectionException.class);
  }

  @Test
  void anyOtherErrorStaysOne() {
    var error = new OutOfMemoryError();

    assertThatThrownBy(() -> failWith(error)).hasCause(error);
  }

  private static void failWith(Error error) {
    try (var workers = new Workers("test", 1)) {
      workers
          .run(
              () -> {
                throw error;
              })
          .join();
    }
  }
}
