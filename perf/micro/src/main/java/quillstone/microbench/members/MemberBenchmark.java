package quillstone.microbench.members;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quillstone.model.cluster.NodeId;
import quillstone.model.cluster.Role;
import quillstone.transport.net.Address;

/** Runs light members until it is killed. See {@code perf/scripts/controllers}. */
@Command(name = "members", description = "Runs light members of a cluster of 1,000 shards.")
public final class MemberBenchmark implements Callable<Integer> {
  static final int SHARDS = 1000;

  @Option(names = "--controllers", split = ",", required = true)
  Map<String, String> controllers = Map.of();

  @Option(names = "--dir", required = true)
  Path folder = Path.of("");

  @Option(names = "--data-nodes")
  int dataNodes;

  @Option(names = "--coordinators", description = "They print a line each second.")
  int coordinators;

  @Option(names = "--reads", description = "Of each coordinator, in a second.")
  int readsPerSecond = 300;

  @Option(names = "--threads")
  int threads = 4;

  public static void main(String[] args) {
    System.exit(new CommandLine(new MemberBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var addresses = new LinkedHashMap<NodeId, Address>();
    controllers.forEach((name, at) -> addresses.put(new NodeId(name), Address.parse(at)));
    var fleet = new Fleet(addresses, folder, threads);
    for (int i = 0; i < dataNodes; i++) {
      EmptyReplica.start(fleet.start(Role.DATA, i));
    }
    var readers = new ArrayList<Fleet.Started>();
    for (int i = 0; i < coordinators; i++) {
      readers.add(fleet.start(Role.COORDINATOR, i));
    }
    var probe = new ReadProbe(readers, readsPerSecond);
    while (true) {
      Thread.sleep(1000);
      if (coordinators > 0) {
        System.out.println(probe.describe());
      }
    }
  }
}
