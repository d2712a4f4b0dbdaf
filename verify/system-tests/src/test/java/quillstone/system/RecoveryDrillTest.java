package quillstone.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quillstone.system.harness.FreePorts;
import quillstone.system.harness.Program;
import quillstone.system.harness.S3Server;

/** Gives a shell the manual's drill word for word, but for its ports, which must be free. */
class RecoveryDrillTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sh\n(.*?)```");
  private static final Pattern PORT = Pattern.compile("\\b(9[456])(0[0-9])\\b");

  @Test
  void theManualsDrillBringsBackAllButWhatWasTakenDown(@TempDir Path folder) throws IOException {
    var blocks = new HashMap<String, Integer>();
    String manual =
        PORT.matcher(Files.readString(Program.HOME.resolve("docs/operations/drill.md")))
            .replaceAll(
                port ->
                    String.valueOf(
                        blocks.computeIfAbsent(port.group(1), _ -> FreePorts.block())
                            + Integer.parseInt(port.group(2))));
    Path work = Files.createDirectory(folder.resolve("drill"));
    var printed = new ArrayList<String>();

    try (var s3 = new S3Server(folder.resolve("s3"))) {
      BLOCK.matcher(manual).results().forEach(it -> printed.add(run(it.group(1), work, s3)));
    } finally {
      for (String site : List.of("first", "second", "third")) {
        if (Files.exists(work.resolve(site))) {
          Program.quillstone("cluster", "down", "--dir", work.resolve(site));
        }
      }
    }

    assertThat(printed).hasSize(5);
    assertThat(printed.get(2)).contains("1 takedowns from the standby");
    String[] searchAndReceipts = printed.get(3).split("(?=\\{\"_id\")", 2);
    assertThat(searchAndReceipts[0]).contains("filing-1", "filing-3").doesNotContain("filing-2");
    assertThat(searchAndReceipts[1]).contains("filing-2", "Sealed by order");
  }

  private static String run(String commands, Path folder, S3Server s3) {
    var line = new ArrayList<>(S3Server.environment(S3Server.SECRET));
    line.add("AWS_ENDPOINT_URL=" + s3.url());
    line.add("PATH=" + Program.HOME.resolve("bin") + ":" + System.getenv("PATH"));
    line.addAll(List.of("bash", "-euc", "cd \"$0\"\n" + commands, folder));
    return Program.run(line.toArray()).expectSuccess();
  }
}
