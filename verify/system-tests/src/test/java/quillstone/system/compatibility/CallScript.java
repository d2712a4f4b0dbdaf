package quillstone.system.compatibility;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import quillstone.system.harness.Http;

/**
 * Runs a file whose lines are {@code METHOD TARGET BODY ==> STATUS POINTER=VALUE...}, with
 * OpenSearch's answer after a second arrow where that is another. A tilde is a prefix for names.
 */
final class CallScript {
  private static final String PREFIX = "quillstone-calls-";

  private CallScript() {}

  static void check(Path script, Http engine, boolean isOpenSearch) throws IOException {
    var softly = new SoftAssertions();
    for (String line : Files.readAllLines(script)) {
      if (!line.startsWith("#")) {
        String[] parts = line.replace("~", PREFIX).split(" ==> ", -1);
        String[] call = (parts[0] + " ").split(" ", 3);
        String expected = parts[isOpenSearch ? parts.length - 1 : 1];
        Http.Reply reply = engine.send(call[0], call[1], call[2].strip());
        String found =
            Stream.of(expected.split(" "))
                .skip(1)
                .map(pair -> pair.substring(0, pair.indexOf('=')))
                .map(pointer -> " " + pointer + "=" + reply.json().at(pointer).asText())
                .collect(Collectors.joining("", Integer.toString(reply.status()), ""));
        softly.assertThat(found).as("%s gave %s", parts[0], reply.text()).isEqualTo(expected);
      }
    }
    softly.assertAll();
  }
}
