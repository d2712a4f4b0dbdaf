package quillstone.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quillstone.api.RawClient.Reply;

/** What people type and paste. */
class SearchBoxTest {
  private static final String DOCUMENTS =
      """
      {'index':{'_id':'h'}}
      {'body':'warden habeas','kind':'filing'}
      {'index':{'_id':'m'}}
      {'body':'warden mandamus','kind':'filing'}
      {'index':{'_id':'p'}}
      {'body':'warden patent','kind':'filing'}
      {'index':{'_id':'n'}}
      {'body':'mandamus denied','kind':'news'}
      """;

  @AutoClose private final Served served;

  SearchBoxTest() throws IOException {
    served = Served.ready();
    assertThat(served.client.call("POST /archive/_bulk", DOCUMENTS).body())
        .contains("\"errors\":false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          warden habeas OR mandamus => h m
          habeas OR mandamus warden => h m
          warden AND habeas OR mandamus OR patent => h m p
          warden habeas OR mandamus -habeas => m
          warden NOT habeas => m p
          habeas++ OR patent => h p
          +warden habeas OR +patent => h p
          warden habeas | patent => h p
          warden (NOT habeas) => m p
          warden NOT(habeas) => m p
          warden\u00A0-habeas => m p
          habeas\u3000OR\u3000patent => h p
          warden (habeas OR mandamus denied) => ``
          (warden habeas) OR (mandamus denied) => h n
          warden "warden habeas)" OR patent => h p
          warden habeas OR -mandamus => h p
          warden the OR habeas => h
          warden habeas OR the => h
          habeas OR mandamus => h m n
          mandamus -kind: news => m
          mandamus -_id: n => m
          kind:(AND OR news) => n
          mandamus -kind:(NOT|news) => m
          mandamus -kind:(news|NOT) => m
          mandamus NOT kind : news => m
          mandamus -kind: (news OR record) => m
          habeas|patent => h p
          habeas OR OR patent => h p
          warden AND => h m p
          (warden habeas => h
          warden) () habeas => h
          warden-hab* => h
          warden/pat* OR habeas => h p
          warden-hab*, => h
          hab*; warden => h
          warden -hab*. => m p
          pat*?! => p
          pat*\u3002 => p
          habeas^2 OR (warden patent)^0.5 => h p
          "habeas warden"~2 => h
          warden * -habeas => m p
          habeas^100 => h
          habeas OR^2 => ``
          "habeas warden"~2.5 => h
          warden (-habeas) => m p
          habeas|-warden => h n
          warden "§" -habeas "patent" => p
          """)
  void orJoinsTheWordsBesideItWhetherOrNotAFieldIsNamed(String words, String ids)
      throws IOException {
    assertThat(String.join(" ", found(words))).isEqualTo(ids);
    assertThat(String.join(" ", found(words + " -kind:record"))).isEqualTo(ids);
    assertThat(String.join(" ", found("kind:filing " + words)))
        .isEqualTo(ids.replace("n", "").strip());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Deadliest year ever for journalists?",
        "Yahoo!7 and Xtra",
        "9/11 and/or Yahoo!",
        "Order 13235: National Emergency",
        "An \"unclosed quote",
        "1) The [first] {of} 2^8 (or so",
        "See https://example.org/a?b=c",
        "Fire - and flood",
        "Is it 10:30?",
        "To court?!",
        "John 3:16",
        "Prices rise >5% --again",
        "Portland, OR",
        "Old\\users owe ~5 million",
        "Rated ***",
        "See section 1(a)-(j)",
        "A \"Star Wars\"-style shield",
        "For the circuit\", \"United States",
        "News briefs:June 21, 2009",
        "Workers’ Party:the general didn’t tell (Update:Monday)",
        "News briefs:21 June",
        "Obama:\"We will win\"",
        "M*A*S*H ends",
        "בג\"ץ דחה את עתירת צה\"ל",
        "לפי \"בג\"ץ דחה\" ב\"הארץ\" היום",
        "בג”ץ דחה את עתירת צה”ל",
        "Some 10\u202F000 of 5~6 million",
        "Why?Because 2*3 is 6",
        "Saved in \"C:\\users\\\""
      })
  void aPastedTitleFindsItsDocument(String title) throws IOException {
    assertThat(
            served
                .client
                .call("PUT /archive/_doc/t", "{'kind':'news','title':" + quoted(title) + "}")
                .status())
        .isEqualTo(201);

    assertThat(found(title)).containsExactly("t");
    assertThat(found("kind:news " + title)).containsExactly("t");
    assertThat(found("-kind:filing " + title)).containsExactly("t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          body:pat?nt => p
          body:p*t => p
          body:patnet~ => p
          body:pa-tent~1 => p
          Habaes~ => h
          NOT~ => ''
          body:OR~ => ''
          body:pat*, warden => p
          body:(warden-pat*.) => p
          kind:fil*, => ''
          body:~patent => p
          body:warden~patent => p
          body:[patent] => p
          body:{warden patent} => p
          body:~ patent => p
          kind:filing h?beas => h
          kind:filing !habeas => m p
          kind:filing && (habeas || patent) => h p
          body:(habeas OR pat*) => h p
          body:"warden patent" => p
          kind:[m TO *] => n
          kind:([m TO *] OR {x TO z}) => n
          kind:>m => n
          kind:news^2 => n
          _exists_:kind denied => n
          -kind:* OR denied => n
          _id:m => m
          kind:news^100 => n
          kind:[m\u00A0TO\u00A0*] => n
          !kind:filing => n
          !(kind:filing) => n
          """)
  void aNamedFieldBringsTheRestOfAQueryString(String words, String ids) throws IOException {
    assertThat(String.join(" ", found(words))).isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          kind:"The \\"Big\\" Co" => t
          kind:"a\\\\b" => t
          kind:OR => t
          kind:~ann => t
          kind:[draft] => t
          OR => t
          10^6 => t
          10^7 => ''
          title:() => ''
          published:>2005-01-01||+1m => t
          published:>2005-01-01||+1y => ''
          published:2005-06-20||/M => t
          """)
  void aValueMayLookLikeOperators(String words, String ids) throws IOException {
    String source =
        """
        {"title":"title 10^6","kind":["The \\"Big\\" Co","a\\\\b","OR","~ann","[draft]"],
        "published":"2005-06-01"}
        """;
    assertThat(served.client.call("PUT /archive/_doc/t", source).status()).isEqualTo(201);

    assertThat(String.join(" ", found(words))).isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          published:2019 => h m p
          published:"2019" => h m p
          published:2019-06 => m
          published:2019-12-31 => p
          published:(2019-01 OR 2020) => h n
          -published:2019 => n
          published:[2018 TO 2019] => h m p
          published:{2018 TO 2020} => h m p
          published:{2019-01 TO 2019-12} => m
          published:[2019-06 TO 2019-12-30] => m
          published:>2019 => n
          published:>=2019 => h m p n
          published:<2019 => ''
          published:<=2019 => h m p
          published:>2019-06 => p n
          published:<=2019-06 => h m
          2019 => ''
          "2019" => ''
          2019-06-30 => m
          """)
  void aYearOrAMonthInANamedFieldIsAllOfIt(String words, String ids) throws IOException {
    Map.of(
            "h", "2019-01-01",
            "m", "2019-06-30T23:59:59.999Z",
            "p", "2019-12-31T23:59:59.999Z",
            "n", "2020-01-01")
        .forEach((id, date) -> put(id, "{'published':'" + date + "'}"));

    assertThat(String.join(" ", found(words))).isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          wom*n => h m
          wom?n => h m
          Wom?n => h m
          wom*n, => h m
          wom*n? => h m
          body:wom*n, => h m
          anti-wom*n => m
          body:anti-wom*n => m
          w?m*n -anti => h
          n -wom*n => p
          h?n1 OR wom*n => h m n
          ex*e.org => n
          """)
  void aWildcardInsideAWordNeedsNoField(String words, String ids) throws IOException {
    put("h", "{'body':'a woman'}");
    put("m", "{'body':'anti-women'}");
    put("p", "{'body':'Wom- en, see n. 3'}");
    put("n", "{'body':'H5N1 at example.org'}");

    assertThat(String.join(" ", found(words))).isEqualTo(ids);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"scotus-93191", "habeas", "1983", "docket 7/é+1", "-Xy_z", "usc:47", "a*b"})
  void anIdFindsItsDocumentFirst(String id) throws IOException {
    String bulk = "{\"index\":{\"_id\":" + quoted(id) + "}}\n{\"kind\":\"record\"}\n";
    assertThat(served.client.call("POST /archive/_bulk", bulk).body()).contains("created");

    for (String typed : List.of(id, " " + id + "\n", "\"" + id + "\"")) {
      assertThat(search(typed).at("/hits/hits/0/_id").asText()).as(typed).isEqualTo(id);
    }
  }

  @Test
  void anIdThatIsNoPlainWordMayStandBesideOthers() throws IOException {
    put("eo-1", "{'kind':'record'}");
    put("eo-2", "{'kind':'record'}");

    assertThat(found("eo-1 OR eo-2")).containsExactlyInAnyOrder("eo-1", "eo-2");
    assertThat(found("kind:record -eo-1")).containsExactly("eo-2");
    assertThat(found("warden h")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kidn:news",
        "warden year:1983",
        "author:\"warden\"",
        "warden -briefs:June",
        "NOT (briefs:June)",
        "habeas OR briefs:June",
        "briefs:(June)",
        "briefs:*"
      })
  void aNameThatIsNoFieldIsRefusedUnlessEveryHitHasItAsText(String words) throws IOException {
    put("t", "{'title':'News briefs:June','body':'author warden, in the year 1983'}");

    assertThat(search(words).reason()).contains("the mapping has no field");
  }

  @Test
  void aFieldsNameBeforeAColonAndASpaceIsText() throws IOException {
    put("t", "{'body':'one of a kind: the warden'}");

    assertThat(found("kind: the warden")).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"news|OR|none", "news OR OR OR none", "none OR news OR OR", "OR|news"})
  void anOperatorAmongAlternativesIsOneOfThem(String kinds) throws IOException {
    put("oregon", "{'body':'mandamus','kind':'OR'}");

    assertThat(found("kind:(%s)".formatted(kinds))).containsExactlyInAnyOrder("n", "oregon");
    assertThat(found("mandamus -kind:(%s)".formatted(kinds))).containsExactly("m");
  }

  @Test
  void soItIsInACountAndInAClauseThatExcludes() throws IOException {
    put("t", "{'title':'News briefs:June'}");
    String count = "POST /_count?timeout=1m";
    String within = "{'query':{'bool':{'%s':{'search_box':{'query':'briefs:%s'}}}}}";

    assertThat(served.client.call(count, within.formatted("filter", "June")).at("/count").asInt())
        .isEqualTo(1);
    assertThat(served.client.call(count, within.formatted("filter", "May")).status())
        .isEqualTo(400);
    assertThat(served.client.call(count, within.formatted("must_not", "June")).status())
        .isEqualTo(400);
  }

  @Test
  void theLimitCountsWhatWasTyped() throws IOException {
    String atTheLimit = "habeas" + ".".repeat(32_000 - 6);
    String past = "{'query':{'search_box':{'query':" + quoted(atTheLimit + ".") + "}}}";

    assertThat(found(atTheLimit)).containsExactly("h");
    assertThat(served.quickRefusal(past)).contains("at most 32000 characters");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          §1983 => §198* => §199*
          `#metoo` => `#metoo*` => `#metoos1*`
          AT&T => AT&T* => BT&T*
          clerk@uscourts.gov => clerk@uscourts.* => judge@uscourts*
          東京地方裁判所 => 東京* => 西京*
          $5000 => $50* => $60*
          Anti-trust => ANTI-TRU* => pro-tru*
          C++ => C++* => D++*
          court’s => court’s* => courtier*
          running => running* => runningm*
          """)
  void aPrefixIsCutIntoWordsAsTheTextWas(String text, String prefix, String other)
      throws IOException {
    String source = "{\"title\":%1$s,\"body\":%1$s}".formatted(quoted(text));
    assertThat(served.client.call("PUT /archive/_doc/t", source).status()).isEqualTo(201);

    for (String field : List.of("", "title:", "body:")) {
      assertThat(found(field + prefix)).as(field + prefix).containsExactly("t");
      assertThat(found(field + other)).as(field + other).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          O’Malley => O’Mally~
          O’Malley => o’mally~1,
          O’Malley => *’Malley
          Smith-Jones => smyth-jones~
          H5N1 => H5N2~1
          §1983 => §1984~
          running => running~1
          railroad => railraod~0.7
          railroad => *lr?ad
          and/or railroad => and/ra*road
          """)
  void anOperatorTakesEffectWhateverSignsItsWordHas(String text, String typed) throws IOException {
    put("t", "{'title':'" + text + "'}");

    assertThat(found(typed)).containsExactly("t");
    assertThat(found("title:" + typed)).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"warden OR", "OR warden", "warden NOT", "warden OR NOT", "(warden NOT ()) AND"})
  void anOperatorWithNoOperandIsAWord(String typed) throws IOException {
    put("t", "{'title':'warden or not'}");

    assertThat(found(typed)).containsExactly("t");
    assertThat(found("title:(" + typed + ")")).containsExactly("t");
  }

  @Test
  void aFuzzyWordIsFoundWhereItIsStemmed() throws IOException {
    put("t", "{'body':'running'}");
    put("n", "{'body':'gun'}");

    assertThat(found("running~")).containsExactly("t");
  }

  @Test
  void aKeywordsPrefixIsNotCut() throws IOException {
    served.client.call("PUT /archive/_doc/t", "{'kind':'anti-trust'}");

    assertThat(found("anti-tru*")).containsExactly("t");
    assertThat(found("kind:anti-tru*")).containsExactly("t");
    assertThat(found("#fil*")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "published:[2024-06-01 TO 2024-06-31]",
        "published:>=2024/06/01",
        "-published:<2023-02-29",
        "published:\"last June\"",
        "published:2024*",
        "published:2024-13",
        "published:>19",
        "published:201906",
        "pages:ten"
      })
  void aValueThatItsNamedFieldCannotHoldIsRefused(String filter) throws IOException {
    Reply reply = search("warden " + filter);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.body()).contains("cannot query field");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          published:2019~1 => fuzzy terms need
          body:pat*~ => or a tilde
          p*tent~1 => or a tilde
          OR:patent => the mapping has no field
          kind:[a to z] => write a range as
          kind:[a TO] => write a range as
          kind:[a b TO c] => write a range as
          """)
  void aRefusalSaysWhatIsWrong(String words, String reason) throws IOException {
    Reply reply = search(words);

    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.body()).contains(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          § 1983 OR § 1985 => h m p
          claim NOT § 1985 => h
          claim -§ 1985 => h
          claim -§§ ¶ 198* => ``
          claim % § 1985 => h
          pension OR © 1985 => n t
          claim -© 1985 => h m p
          pension OR 😀 1985 => ``
          claim -§ (1985 OR pension) => h
          claim -§ "1985" => h
          1985 § OR pension => m p n t
          title:§ 1985 => ``
          title:§ (1985) => ``
          kind:§ 7 => h
          kind:(§ 7 OR 7(a)) => h m
          kind:€ claim => p
          kind:€ & claim => p
          401(k) OR 403(b) => n t
          pension -401(k) => t
          pension -(k)(2) => t
          (claim)OR(401) => h m p n
          401(k)OR(1985) => m p n
          title:403(b) => ``
          title:[T]he OR 1985 => m p
          "401 k"-style OR 1985 => m p n
          claim % 1983 OR 1985 => ``
          claim % 1985 OR -1983 => h
          claim NOT 1985 OR pension => h
          claim NOT 1983 OR NOT 1985 => h m
          claim -1983 OR 1985 => m p
          NOT claim OR 1985 => m p n t
          pension OR NOT 1983 OR 1985 => m p n t
          claim -AND => h m
          claim NOT AND 1985 => m
          claim -OR 1985 => m p
          claim NOT OR 1985 => m p
          claim -NOT 1985 => m p
          claim -"1983",1985 => m
          pension OR "1983",1985 => p
          claim NOT 1985, OR "1983", OR x => ``
          body:(claim)body:(1985) => m p
          401(k)body:pension => n
          -"1983 an!" OR pension => h m
          clame~2^2 1985 => m p
          403(b)^2 => t
          § 1985^2 => m p
          I-95^2 => t
          claim ^2 1985 => m p
          46 App.:1247 => t
          """)
  void anOperandIsWholeWithItsSigns(String typed, String ids) throws IOException {
    put("h", "{'body':'claim under § 1983','kind':'§ 7'}");
    put("m", "{'body':'claim under § 1985','kind':'7(a)'}");
    put("p", "{'body':'claim under § 1983 and § 1985','kind':'€'}");
    put("n", "{'body':'pension in a 401(k)(2) style'}");
    put("t", "{'body':'he has a pension by 403(b) on I-95, 46 App.:1247'}");
    String query = "{'query':" + withConnectors(typed) + "}";

    assertThat(String.join(" ", idsOf(served.client.call("POST /archive/_search", query))))
        .isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          S.Ct* => [0]
          sct* => [0]
          F.Supp! => [1]
          F.Sup* => [1]
          f:F.Sup? => [1]
          f:F.Sup*, => [1]
          Fed.Regis* => [4]
          court -F.Supp* => [0, 2, 3]
          "98 F.Sup!" => [1]
          """)
  void aTruncatedCitationNeedsAllItsParts(String typed, String ids) throws IOException {
    try (var index =
        new MappedIndex(
            MappedIndex.legalAnalysis(),
            "'type':'text'",
            "court at 74 S.Ct. 686",
            "court at 98 F.Supp. 797",
            "court in the U.S. capital",
            "supreme court of 98 F. Kennedy",
            "the Fed. Register")) {
      assertThat(index.hits(withConnectors(typed))).hasToString(ids);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cjk", "standard", "grams"})
  void aTruncatedWordFindsItsTextWhereTermsOverlap(String analyzer) throws IOException {
    try (var index =
        new MappedIndex(
            "'tokenizer':{'three':{'type':'ngram','min_gram':2,'max_gram':3}},"
                + "'analyzer':{'grams':{'tokenizer':'three'}}",
            "'type':'text','analyzer':'" + analyzer + "'",
            "東京都知事",
            "北京大学",
            "京都大学")) {
      for (String typed : List.of("東京都*", "f:東京都*", "東京都知!", "東京*事", "\"東京都!\"")) {
        assertThat(index.hits(withConnectors(typed))).as(typed).containsExactly(0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"english", "german", "stop"})
  void aPrefixFindsOnlyWordsThatStartSo(String analyzer) throws IOException {
    try (var index =
        new MappedIndex(
            "", "'type':'text','analyzer':'" + analyzer + "'", "pro-anxiety", "pro trust")) {
      assertThat(index.hits(withConnectors("pro-an*"))).containsExactly(0);
      assertThat(index.hits(withConnectors("\"pro-an!\""))).containsExactly(0);
      assertThat(index.hits(withConnectors("pro.tr?st"))).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "smith -\"under seal\".",
        "smith -f:\"under seal\",",
        "smith NOT (seal OR x).",
        "smith NOT x OR \"seal\";",
        "smith -seal &"
      })
  void punctuationAfterAnExclusionIsNoConditionOfIt(String typed) throws IOException {
    try (var index =
        new MappedIndex(
            "",
            "'type':'text','fields':{'exact':{'type':'text','analyzer':'whitespace'}}",
            "smith . , ; &",
            "smith under seal")) {
      assertThat(index.hits(withConnectors(typed))).containsExactly(0);
    }
  }

  @Test
  void noTextBreaksTheParser() throws IOException {
    List<String> pieces =
        List.of(
            "a 7 OR NOT AND ( ) \" \\ - + ! * ~ ^2 | % § [ ] TO > kind: body: no: 𐐀 (b)"
                .split(" ", -1));
    var random = new Random(1);
    for (int i = 0; i < 1500; i++) {
      String typed =
          random
              .ints(random.nextInt(1, 9), 0, pieces.size())
              .mapToObj(each -> pieces.get(each) + (random.nextBoolean() ? " " : ""))
              .collect(joining());
      Reply reply =
          served.client.call("POST /archive/_search", "{'query':" + withConnectors(typed) + "}");
      assertThat(reply.status()).as("%s: %s", typed, reply.body()).isIn(200, 400);
    }
  }

  private static String withConnectors(String typed) {
    return "{'search_box':{'connectors':true,'query':" + quoted(typed) + "}}";
  }

  @Test
  void noPunctuationIsRefused() throws IOException {
    List<String> pieces =
        List.of(
            "a", "7", " ", " ", "OR", "NOT", "(", ")", "\"", "\\", "-", "+", "!", "?", "/", "]",
            "{", "^", "|", "&", ">", "§");
    var random = new Random(1);
    for (int i = 0; i < 300; i++) {
      String typed = random.ints(8, 0, pieces.size()).mapToObj(pieces::get).collect(joining());
      assertThat(found(typed + " kind:filing")).as(typed).isSubsetOf("h", "m", "p", "n");
    }
  }

  private void put(String id, String source) {
    try {
      assertThat(served.client.call("PUT /archive/_doc/" + id, source).status()).isIn(200, 201);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Reply search(String words) throws IOException {
    String body = "{'query':{'search_box':{'query':" + quoted(words) + "}}}";
    return served.client.call("POST /archive/_search?timeout=1m", body);
  }

  private List<String> found(String words) throws IOException {
    return idsOf(search(words));
  }

  private static List<String> idsOf(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.at("/hits/hits").findValuesAsText("_id").stream()
        .sorted((a, b) -> "hmpnt".indexOf(a) - "hmpnt".indexOf(b))
        .toList();
  }

  private static String quoted(String text) {
    return TextNode.valueOf(text).toString();
  }
}
