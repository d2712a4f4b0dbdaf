package quillstone.records.reindex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quillstone.model.schema.SourceFilter;

class TrimmedSourcesTest {
  private static final byte[] WHOLE =
      json("{'a':[1,{'b':2},[],{'c':[]},{}], 'a.b':'x', 'd':{'b':null,'e':{'f':1.50}}, 'g':[]}");

  @Test
  void whateverAFilterKeepsIsAPart() {
    List<String> patterns = List.of("a", "a.b", "a.c", "*.b", "d", "d.e.f", "d.*", "g", "*", "z");
    for (String included : patterns) {
      for (String excluded : patterns) {
        byte[] part = new SourceFilter(List.of(included), List.of(excluded)).apply(WHOLE);
        assertThat(TrimmedSources.mayBePartOf(part, WHOLE)).as(new String(part, UTF_8)).isTrue();
      }
    }
  }

  @Test
  void anotherValueIsNoneAndNorIsAShorterList() {
    byte[] whole = json("{'n':1,'tags':['a','b'],'parties':[{'name':'a'},{'name':'b'}]}");
    for (String other :
        List.of(
            "{'n':2}",
            "{'n':'1'}",
            "{'m':1}",
            "{'tags':['a']}",
            "{'tags':['b','a']}",
            "{'tags':[]}",
            "{'parties':[{'name':'a'}]}")) {
      assertThat(TrimmedSources.mayBePartOf(json(other), whole)).as(other).isFalse();
    }
  }

  private static byte[] json(String singleQuoted) {
    return singleQuoted.replace('\'', '"').getBytes(UTF_8);
  }
}
