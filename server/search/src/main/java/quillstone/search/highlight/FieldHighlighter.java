package quillstone.search.highlight;

import static java.util.Objects.requireNonNull;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quillstone.index.segment.Bisection;
import quillstone.model.search.Fetch.Highlight;
import quillstone.search.account.SearchAccount;
import quillstone.search.highlight.Matches.Word;
import quillstone.search.highlight.SnippetCutter.Span;

/**
 * Makes the snippets of one field.
 *
 * @param sought for each field as which it is matched, unless nothing is sought there
 */
record FieldHighlighter(Highlight highlight, List<SoughtTerms> sought, SearchAccount account) {
  /** With no fragments asked for, each value that has a match is one snippet. */
  private static final int MAX_WHOLE_VALUES = 1000;

  /** A word that fills a filing is not followed to its end: its first matches are choice enough. */
  private static final int MATCHES_PER_SNIPPET = 16;

  /** No word is closer together than this in prose, so its first matches fill every snippet. */
  private static final int CHARS_PER_MATCH = 8;

  /** How far beyond a snippet the rest of a phrase is looked for. */
  private static final int MARGIN_CHARS = 100;

  /** About the heap of a snippet without its text. */
  private static final int SNIPPET_BYTES = 48;

  /** A long text is copied in pieces, so that no second copy of it is held. */
  private static final int PIECE_CHARS = 4096;

  List<String> snippets(FieldText text) {
    List<String> snippets = sought.isEmpty() ? List.of() : ofMatches(text);
    return snippets.isEmpty() && highlight.noMatchChars() > 0 ? beginning(text) : snippets;
  }

  /** The start of the first value that has any text, up to the end of a word. */
  private List<String> beginning(FieldText text) {
    int start = 0;
    while (start < text.length() && text.isBetweenValues(start)) {
      start++;
    }
    int end = Math.min(text.valueEnd(start), start + highlight.noMatchChars() + MARGIN_CHARS);
    if (end - start > highlight.noMatchChars()) {
      BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
      words.setText(text.substring(start, end));
      end = start + words.following(highlight.noMatchChars());
    }
    return start < end ? List.of(tag(text, new Span(start, end), List.of())) : List.of();
  }

  private Matches find(FieldText text, Span part, int enough) {
    Matches all = MatchFinder.find(sought.getFirst(), text, part, enough, account);
    for (int i = 1; i < sought.size(); i++) {
      all.absorb(MatchFinder.find(sought.get(i), text, part, enough, account));
    }
    return all;
  }

  private List<String> ofMatches(FieldText text) {
    int fragments = highlight.fragments();
    int perSnippet = Math.max(MATCHES_PER_SNIPPET, highlight.fragmentChars() / CHARS_PER_MATCH);
    // A snippet's surroundings cannot be analyzed again by themselves if its analyzer joins words,
    // and may lack a part of what a rule of proximity matches.
    boolean findsAll = fragments == 0;
    for (SoughtTerms each : sought) {
      findsAll |= !each.takesParts(text) || !each.rules().isEmpty();
    }
    int enough = findsAll ? Integer.MAX_VALUE : perSnippet * fragments;
    try (Matches matches = find(text, new Span(0, text.length()), enough)) {
      List<Word> words = matches.marked();
      if (words.isEmpty()) {
        return List.of();
      }
      var cutter = new SnippetCutter(text, highlight.fragmentChars());
      List<Span> best =
          fragments == 0 ? wholeValues(cutter, words) : choose(text, cutter, matches, words);
      var spans = new ArrayList<>(best);
      spans.sort(Comparator.comparingInt(Span::start));
      var snippets = new LinkedHashMap<Span, String>();
      for (int i = 0; i < spans.size(); i++) {
        snippets.put(
            spans.get(i),
            matches.areAll()
                ? tag(text, spans.get(i), within(spans.get(i), words))
                : tagWithAllOthers(text, cutter, spans, i, words));
      }
      return highlight.bestFirst()
          ? best.stream().map(span -> requireNonNull(snippets.get(span))).toList()
          : List.copyOf(snippets.values());
    }
  }

  private List<Span> choose(
      FieldText text, SnippetCutter cutter, Matches matches, List<Word> words) {
    long bytes = (long) SnippetChooser.WORD_BYTES * words.size();
    account.charge(bytes);
    List<Span> spans =
        new SnippetChooser(text, cutter, matches, words).choose(highlight.fragments());
    account.refund(bytes);
    return spans;
  }

  /** The words that start in the span. */
  private static List<Word> within(Span span, List<Word> words) {
    return words.subList(
        Bisection.first(0, words.size(), i -> words.get(i).start >= span.start()),
        Bisection.first(0, words.size(), i -> words.get(i).start >= span.end()));
  }

  /** Those with the most matches first. */
  private static List<Span> wholeValues(SnippetCutter cutter, List<Word> words) {
    var values = new ArrayList<Span>();
    for (Word word : words) {
      if (values.size() < MAX_WHOLE_VALUES
          && (values.isEmpty() || word.start >= values.getLast().end())) {
        values.add(cutter.valueAround(word.start));
      }
    }
    values.sort(Comparator.comparingInt(value -> -within(value, words).size()));
    return values;
  }

  /**
   * Tags one of the spans, with the matches too of clauses that were no longer looked for when it
   * was reached. Unless its neighbours are in the way, it is widened to have those whole.
   */
  private String tagWithAllOthers(
      FieldText text, SnippetCutter cutter, List<Span> spans, int index, List<Word> words) {
    Span chosen = spans.get(index);
    var near =
        new Span(
            Math.max(0, chosen.start() - MARGIN_CHARS),
            Math.min(text.length(), chosen.end() + MARGIN_CHARS));
    try (Matches others = find(text, near, Integer.MAX_VALUE)) {
      List<Word> nearby = others.marked();
      Span wide = SnippetCutter.widened(chosen, nearby, cutter.ties(nearby));
      // The ends of the margin may be within words.
      int earliest =
          Math.max(
              index == 0 ? 0 : spans.get(index - 1).end(),
              near.start() == 0 ? 0 : near.start() + 1);
      int latest =
          Math.min(
              index + 1 == spans.size() ? text.length() : spans.get(index + 1).start(),
              near.end() == text.length() ? near.end() : near.end() - 1);
      var snippet =
          new Span(
              wide.start() >= earliest ? wide.start() : chosen.start(),
              wide.end() <= latest ? wide.end() : chosen.end());
      spans.set(index, snippet);
      var marks = new TreeMap<Integer, Word>();
      for (List<Word> found : List.of(words, nearby)) {
        for (Word word : within(snippet, found)) {
          if (word.end <= snippet.end()) {
            marks.putIfAbsent(word.start, word);
          }
        }
      }
      return tag(text, snippet, marks.values());
    }
  }

  private String tag(FieldText text, Span span, Collection<Word> marks) {
    long tagChars = (long) highlight.preTag().length() + highlight.postTag().length();
    long chars = escapedLength(text, span) + marks.size() * tagChars;
    account.poll(chars);
    account.chargeText(chars);
    account.charge(SNIPPET_BYTES + chars * (text.bytesPerChar() - 1));
    long builderBytes = chars * text.bytesPerChar();
    account.charge(builderBytes);
    var builder = new StringBuilder((int) chars);
    // Only text outside the marks is trimmed, since a tag may be a space or a control character.
    int done = span.start();
    int firstMark = marks.isEmpty() ? span.end() : marks.iterator().next().start;
    while (done < firstMark && text.charAt(done) <= ' ') {
      done++;
    }
    for (Word mark : marks) {
      if (mark.start >= done) {
        append(text, done, mark.start, builder).append(highlight.preTag());
        append(text, mark.start, mark.end, builder).append(highlight.postTag());
        done = mark.end;
      }
    }
    int end = span.end();
    while (end > done && text.charAt(end - 1) <= ' ') {
      end--;
    }
    String snippet = append(text, done, end, builder).toString();
    account.refund(builderBytes);
    return snippet;
  }

  private long escapedLength(FieldText text, Span span) {
    long chars = (long) span.end() - span.start();
    for (int i = span.start(); i < span.end() && highlight.escapeHtml(); i++) {
      String escape = escapeOf(text.charAt(i));
      chars += escape == null ? 0 : escape.length() - 1;
    }
    return chars;
  }

  private StringBuilder append(FieldText text, int from, int to, StringBuilder snippet) {
    if (!highlight.escapeHtml()) {
      for (int at = from; at < to; at += PIECE_CHARS) {
        snippet.append(text.substring(at, Math.min(to, at + PIECE_CHARS)));
      }
      return snippet;
    }
    for (int i = from; i < to; i++) {
      String escape = escapeOf(text.charAt(i));
      if (escape == null) {
        snippet.append(text.charAt(i));
      } else {
        snippet.append(escape);
      }
    }
    return snippet;
  }

  private static @Nullable String escapeOf(char each) {
    return switch (each) {
      case '"' -> "&quot;";
      case '&' -> "&amp;";
      case '<' -> "&lt;";
      case '>' -> "&gt;";
      case '\'' -> "&#x27;";
      case '/' -> "&#x2F;";
      default -> null;
    };
  }
}
