package quillstone.system.compatibility;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes {@code more_like_this} queries for some of these documents, and for pieces of them. */
record LikenessGenerator(Random random, List<ObjectNode> documents) {
  private static final List<List<String>> OPTIONS =
      List.of(
          List.of("min_term_freq", "0", "1", "3"),
          List.of("min_doc_freq", "0", "2", "40"),
          List.of("max_doc_freq", "10", "500"),
          List.of("max_query_terms", "1", "12", "60"),
          List.of("minimum_should_match", "1", "3", "'10%'", "'-50%'", "'2<25%'"),
          List.of("min_word_length", "3", "7"),
          List.of("max_word_length", "0", "6"),
          List.of("stop_words", "['court','the','said']"),
          List.of("boost_terms", "1", "2.5"),
          List.of("include", "true"),
          List.of("boost", "2"));

  String next() {
    var clause = new StringBuilder("'like':" + examples());
    if (random.nextInt(10) > 0) {
      clause
          .append(",'fields':")
          .append(
              any(
                  List.of(
                      "['body']",
                      "['title','body']",
                      "['body.exact','title','tags']",
                      "['tags','notes','title.raw']",
                      "['body','pages'],'fail_on_unsupported_field':" + (random.nextInt(4) == 0))));
    }
    String unlike = examples();
    // OpenSearch ignores disliked documents unless some document is liked.
    if (random.nextInt(4) == 0 && (clause.indexOf("'_id'") >= 0 || !unlike.contains("'_id'"))) {
      clause.append(",'unlike':").append(unlike);
    }
    for (List<String> option : OPTIONS) {
      if (random.nextInt(4) == 0) {
        clause.append(
            ",'%s':%s".formatted(option.getFirst(), any(option.subList(1, option.size()))));
      }
    }
    String query = "{'more_like_this':{" + clause + "}}";
    return random.nextInt(5) > 0
        ? query
        : "{'bool':{'should':{'match':{'body':'order'}},'%s':%s}}"
            .formatted(any(List.of("must", "filter", "must_not")), query);
  }

  private String examples() {
    return Stream.generate(this::example)
        .limit(random.nextInt(3) > 0 ? 1 : 3)
        .collect(Collectors.joining(",", "[", "]"));
  }

  private String example() {
    ObjectNode document = any(documents);
    String text = document.path("body").asText().replaceAll("[^\\w.,]+", " ");
    return switch (random.nextInt(12)) {
      case 0 -> "{'_id':'absent'}";
      case 1 -> "'" + text + "'";
      case 2, 3, 4 -> "'" + text.substring(0, Math.min(text.length(), random.nextInt(3000))) + "'";
      case 5, 6 -> "{'_index':'@','_id':" + document.get("id") + "}";
      default -> "{'_id':" + document.get("id") + "}";
    };
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
