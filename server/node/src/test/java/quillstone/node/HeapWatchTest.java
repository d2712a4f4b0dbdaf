package quillstone.node;

import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import quillstone.model.runtime.HeapAccount;

class HeapWatchTest {
  @Test
  void aFullCollectionCrowdsATinyAccountForAWhile() throws JMException {
    var account = new HeapAccount(1 << 10);
    account.divideAmong(Set.of());
    new HeapWatch(account).start(new SimpleMeterRegistry());

    // With a node's options, System.gc() is no full collection. Counting the live objects is.
    var _ =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});

    await().until(account::isCrowded);
    await().atMost(Duration.ofSeconds(60)).until(() -> !account.isCrowded());
  }
}
