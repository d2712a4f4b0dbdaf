package quillstone.engine.highlight;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import quillstone.engine.highlight.Matches.Word;
import quillstone.engine.highlight.SnippetCutter.Span;
import quillstone.model.search.Fetch.Highlight;

/**
 * Makes the snippets of one field.
 *
 * @param reserve is told each snippet's length before it is built, and throws to refuse it
 * @param poll is called now and then, and throws to stop the work
 */
record FieldHighlighter(
    Highlight highlight, SoughtTerms sought, LongConsumer reserve, Runnable poll) {
  /** With no fragments asked for, each value that has a match is one snippet. */
  private static final int MAX_WHOLE_VALUES = 1000;

  /** A word that fills a filing is not followed to its end: its first matches are choice enough. */
  private static final int MATCHES_PER_SNIPPET = 16;

  /** No word is closer together than this in prose, so its first matches fill every snippet. */
  private static final int CHARS_PER_MATCH = 8;

  /** How far beyond a snippet the rest of a phrase is looked for. */
  private static final int MARGIN_CHARS = 100;

  List<String> snippets(FieldText text) {
    int fragments = highlight.fragments();
    int perSnippet = Math.max(MATCHES_PER_SNIPPET, highlight.fragmentChars() / CHARS_PER_MATCH);
    int enough = fragments == 0 ? Integer.MAX_VALUE : perSnippet * fragments;
    Matches matches = MatchFinder.find(sought, text, new Span(0, text.length()), enough, poll);
    List<Word> words = matches.marked();
    if (words.isEmpty()) {
      return List.of();
    }
    var cutter = new SnippetCutter(text, highlight.fragmentChars());
    Collection<Span> spans =
        fragments == 0
            ? wholeValues(cutter, words)
            : new SnippetChooser(text, cutter, matches, words).choose(fragments);
    var snippets = new ArrayList<String>();
    int next = 0;
    for (Span span : spans) {
      var marks = new ArrayList<Span>();
      for (; next < words.size() && words.get(next).start < span.end(); next++) {
        if (words.get(next).start >= span.start()) {
          marks.add(new Span(words.get(next).start, words.get(next).end));
        }
      }
      snippets.add(tag(text, span, matches.areAll() ? marks : withAllOthers(text, span, marks)));
    }
    return snippets;
  }

  private static List<Span> wholeValues(SnippetCutter cutter, List<Word> words) {
    var values = new ArrayList<Span>();
    for (Word word : words) {
      if (values.size() < MAX_WHOLE_VALUES
          && (values.isEmpty() || word.start >= values.getLast().end())) {
        values.add(cutter.valueAround(word.start));
      }
    }
    return values;
  }

  /** Adds the matches of clauses that were no longer looked for when the snippet was reached. */
  private Collection<Span> withAllOthers(FieldText text, Span snippet, List<Span> marks) {
    var all = new TreeMap<Integer, Span>();
    marks.forEach(mark -> all.put(mark.start(), mark));
    var near =
        new Span(
            Math.max(0, snippet.start() - MARGIN_CHARS),
            Math.min(text.length(), snippet.end() + MARGIN_CHARS));
    for (Word word : MatchFinder.find(sought, text, near, Integer.MAX_VALUE, poll).marked()) {
      if (word.start >= snippet.start() && word.end <= snippet.end()) {
        all.putIfAbsent(word.start, new Span(word.start, word.end));
      }
    }
    return all.values();
  }

  private String tag(FieldText text, Span span, Collection<Span> marks) {
    long tagChars = (long) highlight.preTag().length() + highlight.postTag().length();
    reserve.accept(span.end() - span.start() + marks.size() * tagChars);
    var snippet = new StringBuilder(span.end() - span.start() + (int) (marks.size() * tagChars));
    int done = span.start();
    for (Span mark : marks) {
      if (mark.start() >= done) {
        append(text, done, mark.start(), snippet).append(highlight.preTag());
        append(text, mark.start(), mark.end(), snippet).append(highlight.postTag());
        done = mark.end();
      }
    }
    return append(text, done, span.end(), snippet).toString().trim();
  }

  private StringBuilder append(FieldText text, int from, int to, StringBuilder snippet) {
    if (!highlight.escapeHtml()) {
      return snippet.append(text.substring(from, to));
    }
    for (int i = from; i < to; i++) {
      switch (text.charAt(i)) {
        case '"' -> snippet.append("&quot;");
        case '&' -> snippet.append("&amp;");
        case '<' -> snippet.append("&lt;");
        case '>' -> snippet.append("&gt;");
        case '\'' -> snippet.append("&#x27;");
        case '/' -> snippet.append("&#x2F;");
        default -> snippet.append(text.charAt(i));
      }
    }
    return snippet;
  }
}
