package quillstone.model.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class WordListTest {
  @Test
  void aListOfAnySizeFindsItsWordsAndNoOthers() {
    for (int size = 0; size < 70; size++) {
      List<String> words = IntStream.range(0, size).mapToObj(i -> "é" + 2 * i).sorted().toList();
      var builder = new WordList.Builder();
      words.forEach(word -> builder.add(new BytesRef(word)));
      WordList list = builder.build();

      for (int i = 0; i < 150; i++) {
        assertThat(list.indexOf(new BytesRef("é" + i))).isEqualTo(words.indexOf("é" + i));
      }
    }
  }
}
