package quillstone.node.practice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import quillstone.engine.UnnoticedStore;

class RoomlessPracticeTest {
  @Test
  void aNodeThatHasLostItsRoomOpensNoStageAndStopsStandingBack() {
    var host = new FullHost();
    var practice = new Practice(host);
    host.standsBack = practice::standsBack;

    assertThatThrownBy(practice::run).isInstanceOf(CancellationException.class);

    assertThat(host.stoodBack).isTrue();
    assertThat(host.stoodBackAfterRefusal).isFalse();
  }

  /** It is searched until it stands back, and ends the test at the first look after its refusal. */
  private static final class FullHost implements Practice.Host {
    BooleanSupplier standsBack = () -> false;
    boolean stoodBack;
    boolean stoodBackAfterRefusal;
    private boolean refused;
    private int searches;

    @Override
    public boolean isWorthwhile() {
      return true;
    }

    @Override
    public boolean mayStandBack() {
      return true;
    }

    @Override
    public boolean hasRoomToBegin() {
      refused = true;
      return false;
    }

    @Override
    public boolean hasRoomToGoOn() {
      return true;
    }

    @Override
    public double searches() {
      if (refused) {
        stoodBackAfterRefusal = standsBack.getAsBoolean();
        throw new CancellationException();
      }
      stoodBack |= standsBack.getAsBoolean();
      searches += stoodBack ? 0 : 1;
      return searches;
    }

    @Override
    public Stage open(Backstage backstage) {
      throw new IllegalStateException("it has no room");
    }

    @Override
    public Optional<UnnoticedStore> store() {
      return Optional.empty();
    }
  }
}
