package quillstone.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Pattern;
import quillstone.cli.text.Terminal;
import quillstone.cli.text.TextLines;
import quillstone.model.runtime.OperatorFiles;

/**
 * A node's configuration file: Java properties, in UTF-8, named as the flags of {@code node} are.
 */
final class NodeFile {
  /** Properties would keep quotes or a comment as part of the value, such as a folder's name. */
  private static final Pattern MISREAD = Pattern.compile("^$|^[\"'~]|\\s[#;]|\\R");

  private NodeFile() {}

  static Map<String, String> read(Path file) throws IOException {
    var properties = new Properties();
    properties.load(new StringReader(String.join("\n", TextLines.readAll(file))));
    var settings = new TreeMap<String, String>();
    properties.forEach((key, value) -> settings.put(key.toString(), value.toString().strip()));
    requirePlain(file.toString(), settings);
    return settings;
  }

  static void requirePlain(String source, Map<String, String> settings) throws IOException {
    for (var setting : settings.entrySet()) {
      if (MISREAD.matcher(setting.getValue()).find()) {
        throw new IOException(
            "%s: [%s]: give a value, with no quotes, no ~ and no comment after it"
                .formatted(source, Terminal.safe(setting.toString())));
      }
    }
  }

  static void write(Path file, Map<String, String> settings) throws IOException {
    OperatorFiles.replace(
        file,
        settings.entrySet().stream()
            .map(e -> e.getKey() + "=" + e.getValue().replace("\\", "\\\\") + "\n")
            .collect(joining())
            .getBytes(UTF_8));
  }
}
