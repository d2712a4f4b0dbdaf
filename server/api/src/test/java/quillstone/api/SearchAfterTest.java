package quillstone.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;

/** A walk by {@code search_after} loses no hit, or is refused. */
class SearchAfterTest {
  private static final String ORDERS = "'query':{'match':{'body':'order'}}";

  @AutoClose private final Served served;

  SearchAfterTest() throws IOException {
    served = Served.ready();
    for (int i = 10; i < 40; i++) {
      put(
          "d" + i,
          "{'body':'%s','pages':%s,'kind':'k%d','court':{'fee':%d}}"
              .formatted("order ".repeat(1 + i % 4), i % 5 == 0 ? "null" : i % 3, i % 7, i));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort':'pages'",
        "'sort':[{'pages':'desc'},'kind']",
        "'sort':[{'_score':'asc'}]," + ORDERS,
        "'sort':['_score','pages']," + ORDERS,
        "'sort':'kind','query':{'fuzzy':{'kind':{'value':'k','fuzziness':1,'max_expansions':3}}}",
        "'sort':[{'sealed':{'unmapped_type':'long'}}]",
        "'sort':'pages','collapse':{'field':'pages'}"
      })
  void aWalkMayGoOnFromAnyHitThoughItsSortLacksTheId(String options) throws IOException {
    var random = new Random(1);
    List<String> whole = ids(search("'size':99," + options));
    var walked = new ArrayList<String>();
    String after = "";
    for (int pages = 0; pages < 99; pages++) {
      Reply page = search("'size':" + random.nextInt(1, 6) + "," + options + after);
      if (ids(page).isEmpty()) {
        break;
      }
      int last = random.nextInt(ids(page).size());
      walked.addAll(ids(page).subList(0, last + 1));
      after = ",'search_after':" + page.at("/hits/hits/" + last + "/sort");
    }
    assertThat(walked).isNotEmpty().isEqualTo(whole);
  }

  @Test
  void aValueThatIsSharedOnlyLaterStillHasItsPlace() throws IOException {
    String sort = "'size':1,'sort':'court.fee'";
    String after = ",'search_after':" + search(sort).at("/hits/hits/0/sort");
    put("e", "{'court':{'fee':10}}");

    assertThat(ids(search(sort + after))).containsExactly("e");
  }

  @Test
  void aProgramsOwnValuesWorkUnlessSeveralHitsHaveThem() throws IOException {
    assertThat(ids(search("'sort':'court.fee','search_after':[38]"))).containsExactly("d39");
    assertThat(ids(search("'sort':'court.fee','search_after':[38.5]"))).containsExactly("d39");
    assertThat(ids(search("'sort':['pages','_id'],'search_after':[null,'d30']")))
        .containsExactly("d35");
    assertThat(search("'sort':'pages','search_after':[1]").reason()).contains("several hits have");
  }

  @Test
  void aProgramsOwnScoreWorksUntilAWriteMovesIt() throws IOException {
    String sort = "'size':1,'sort':['_score','_id']," + ORDERS;
    String after = ",'search_after':[" + search(sort).at("/hits/hits/0/_score") + ",'d11']";
    assertThat(ids(search(sort + after))).containsExactly("d15");

    put("e", "{'body':'unrelated'}");
    assertThat(search(sort + after).reason()).contains("no hit has");
  }

  private Reply search(String options) throws IOException {
    return served.client.call("POST /archive/_search?timeout=1m", "{" + options + "}");
  }

  private void put(String id, String source) throws IOException {
    assertThat(served.client.call("PUT /archive/_doc/" + id, source).status()).isEqualTo(201);
  }

  private static List<String> ids(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.at("/hits/hits").findValuesAsText("_id");
  }
}
