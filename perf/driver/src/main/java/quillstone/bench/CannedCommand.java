package quillstone.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.bench.cluster.CannedServer;
import quillstone.bench.workload.StandardCorpus;

@Command(
    name = "canned",
    description = {
      "Serves canned answers until stopped, to measure the driver itself. Drive it with",
      "--url http://127.0.0.1:PORT --docs " + CannedServer.DOCUMENTS + " --audit 0."
    })
final class CannedCommand implements Callable<Integer> {
  @Option(names = "--port", paramLabel = "PORT", description = "On loopback.")
  private int port = 9400;

  @Override
  public Integer call() throws InterruptedException {
    try (var _ = new CannedServer(port, new StandardCorpus(CorpusOptions.DEFAULT_SEED))) {
      Thread.currentThread().join();
    }
    return 0;
  }
}
