package quillstone.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Damages valid input: mostly a token at a time, so that much of it gets past the first check. */
final class Mutator {
  private static final Pattern TOKEN = Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*\"|[-\\w.]+");

  private static final List<String> AWKWARD =
      List.of(
          """
          null true -1 0 1.5 -0.0 1e999999999 1e99999999999 2147483648 9223372036854775807 \
          -9223372036854775808 [] {} [[]] [null] [{}] {"a":null} "" "*" "." "_id" "_score" "NaN" \
          "\\ud800" "\\u0000" "é" "now/w" "9999-12-31||+1y/y" "0000" "999999999999999999" "||" \
          "-999999999999999999" "1<" "%" "^" "a^" "999999999d" "yyyy[" "QQQ" "epoch_second" "Infinity"\
          """
              .split(" "));

  private static final List<String> SYNTAX =
      List.of(
          "court,é,the,2020-01-01,7, , ,(,),\\\",+,-,|,!,~,~2,^,^2,*,?,:,\\\\,/,[,],{,},>,<=, TO , AND , OR , NOT ,title:,pages:,published:,_exists_:,_id:,*:,\\\\u12"
              .split(","));

  private final Random random;
  private final List<String> words = new ArrayList<>();

  /** Takes the tokens that it swaps in from these samples. */
  Mutator(long seed, List<String> samples) {
    this.random = new Random(seed);
    samples.forEach(sample -> TOKEN.matcher(sample).results().forEach(t -> words.add(t.group())));
  }

  <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  /** A JSON string of the pieces that query strings are made of. */
  String queryString() {
    var text = new StringBuilder("\"");
    for (int left = random.nextInt(10); left >= 0; left--) {
      text.append(pick(SYNTAX));
    }
    return text + "\"";
  }

  String swapToken(String text) {
    List<MatchResult> tokens = TOKEN.matcher(text).results().toList();
    if (tokens.isEmpty()) {
      return text;
    }
    MatchResult token = pick(tokens);
    String replacement = pick(List.of(pick(AWKWARD), pick(words), pick(words), queryString()));
    return text.substring(0, token.start()) + replacement + text.substring(token.end());
  }

  byte[] mutate(String text) {
    String swapped = random.nextInt(3) == 0 ? swapToken(swapToken(text)) : swapToken(text);
    byte[] bytes = swapped.getBytes(UTF_8);
    return random.nextInt(6) == 0 ? damage(bytes) : bytes;
  }

  /** Cuts the bytes short, drops some, or changes one. */
  byte[] damage(byte[] bytes) {
    var text = new StringBuilder(new String(bytes, ISO_8859_1));
    int at = random.nextInt(text.length());
    switch (random.nextInt(3)) {
      case 0 -> text.setLength(at);
      case 1 -> text.delete(at, at + 1 + random.nextInt(4));
      default -> text.setCharAt(at, (char) random.nextInt(256));
    }
    return text.toString().getBytes(ISO_8859_1);
  }
}
