package quillstone.api.status;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quillstone.http.Parameters;

class TableTest {
  @Test
  void sizesSortByValueAndAreShownInAUnit() throws IOException {
    assertThat(shown(Map.of("s", "store.size:desc"))).isEqualTo("3gb\n1.5kb\n999b\n0b\n\n");
    assertThat(shown(Map.of("bytes", "kb"))).isEqualTo("0\n\n3145728\n1\n0\n");
  }

  private static String shown(Map<String, String> parameters) throws IOException {
    var table = new Table("store.size");
    List.of("999", "", "3221225472", "1536", "0").forEach(table::add);
    var text = new ByteArrayOutputStream();
    table.toResponse(new Parameters(parameters)).body().writeTo(text);
    return text.toString(UTF_8);
  }
}
