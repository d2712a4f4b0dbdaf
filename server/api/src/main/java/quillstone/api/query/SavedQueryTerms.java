package quillstone.api.query;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.util.BytesRef;
import quillstone.analysis.AnalyzerSpec;
import quillstone.index.analysis.AnalyzedDocument;
import quillstone.index.analysis.TokenList;
import quillstone.model.schema.Json;
import quillstone.model.schema.Mapping;
import quillstone.model.schema.QueryIndexer;
import quillstone.model.search.Query;

/**
 * The terms under which saved searches are indexed, and the query that finds those which some
 * documents may match. Each term begins with a sign for its kind:
 *
 * <ul>
 *   <li>A digit, for each group of the search's {@link RequiredTerms}, followed by a key. The digit
 *       alone says that it has no such group.
 *   <li>{@code m}, for what the mapping was like when those were worked out. A search that another
 *       mapping may read otherwise is always a candidate.
 *   <li>{@code q}, for a digest of its JSON.
 * </ul>
 */
public final class SavedQueryTerms implements QueryIndexer {
  private static final int PAIR_GROUP = RequiredTerms.WORD_GROUPS;

  /** Documents with more keys of a kind are taken to have every one. */
  private static final int MAX_KEYS = 50_000;

  private static final LoadingCache<Mapping, String> READINGS =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(SavedQueryTerms::readingOf);

  @Override
  public Collection<String> termsOf(Mapping mapping, byte[] json) {
    var terms = new ArrayList<>(List.of(digestOf(json)));
    String text = new String(json, UTF_8);
    SavedQuery saved;
    try {
      saved = SavedQuery.parse(mapping, json, DateMath.ANY_TIME);
    } catch (RuntimeException | StackOverflowError _) {
      return terms;
    }
    RequiredTerms required = RequiredTerms.of(saved.query());
    for (int i = 0; i <= PAIR_GROUP; i++) {
      RequiredTerms.Group group =
          i == PAIR_GROUP
              ? required.pairs()
              : i < required.words().size() ? required.words().get(i) : null;
      if (group == null) {
        terms.add(Integer.toString(i));
      } else {
        for (int key : group.keys()) {
          terms.add(termOf(i, key));
        }
      }
    }
    boolean open = saved.takesNewFields() || text.contains("quote_field_suffix");
    terms.add(READINGS.get(mapping) + (open ? mapping.fields().size() : ""));
    return terms;
  }

  /** Finds every saved search in the field that one of the documents matches, and few others. */
  public static Query candidates(Mapping mapping, String field, List<AnalyzedDocument> documents) {
    var keys = new DocumentKeys(mapping);
    documents.forEach(keys::add);
    var groups = new ArrayList<Query>();
    for (int i = 0; i <= PAIR_GROUP; i++) {
      IntHashSet held = i == PAIR_GROUP ? keys.pairs : keys.words;
      if (held.size() <= MAX_KEYS) {
        var terms = new ArrayList<String>(held.size() + 1);
        terms.add(Integer.toString(i));
        for (int key : held.toArray()) {
          terms.add(termOf(i, key));
        }
        groups.add(new Query.Terms(field, terms));
      }
    }
    Query all = new Query.Exists(field);
    if (groups.isEmpty()) {
      return all;
    }
    // A field that is newer than a search changes nothing for documents with no value in it.
    var readings = new ArrayList<>(List.of(READINGS.get(mapping)));
    for (int count = keys.fieldsUsed; count <= mapping.fields().size(); count++) {
      readings.add(readings.getFirst() + count);
    }
    return Queries.anyOf(
        List.of(
            new Query.Bool(List.of(), List.of(), groups, List.of(), 0),
            new Query.Bool(
                List.of(), List.of(), List.of(all), List.of(new Query.Terms(field, readings)), 0)));
  }

  /** The term of just the saved searches with this JSON, however it is spaced. */
  public static String digestOf(byte[] json) {
    var tokens = new StringBuilder();
    try (JsonParser parser = Json.VALIDATED.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        tokens
            .append(token.id())
            .append(' ')
            .append(parser.getTextLength())
            .append(' ')
            .append(parser.getText());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return "q" + hashOf(tokens);
  }

  /** Of all that can change how a query is read, but for new fields. */
  private static String readingOf(Mapping mapping) {
    var text =
        new StringBuilder()
            .append(mapping.rules().defaultFields())
            .append(mapping.rules().aliases())
            .append(mapping.analysisSettings());
    for (Mapping.Field field : mapping.fields()) {
      for (AnalyzerSpec spec : Arrays.asList(field.searchAnalyzer(), field.quoteAnalyzer())) {
        text.append(
            spec == null
                ? ""
                : field.name() + Objects.equals(spec, field.searchAnalyzer()) + spec.definition());
      }
    }
    return "m" + hashOf(text);
  }

  private static String hashOf(CharSequence text) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.toString().getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(Arrays.copyOf(digest, 15));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** It has 30 bits of the key. */
  private static String termOf(int group, int key) {
    byte[] text = new byte[6];
    text[0] = (byte) ('0' + group);
    for (int i = 1; i < text.length; i++) {
      text[i] = (byte) ('0' + (key >>> (6 * i - 4) & 63));
    }
    return new String(text, US_ASCII);
  }

  /** The keys that some documents have. */
  private static final class DocumentKeys {
    final IntHashSet words = new IntHashSet();
    final IntHashSet pairs = new IntHashSet();

    /** No later field has a value. */
    int fieldsUsed;

    private final List<Mapping.Field> fields;

    DocumentKeys(Mapping mapping) {
      fields = mapping.fields();
    }

    void add(AnalyzedDocument document) {
      for (int i = 0; i < fields.size(); i++) {
        String name = fields.get(i).name();
        switch (document.field(i)) {
          case null -> {
            continue;
          }
          case TokenList tokens -> addTokens(name, tokens);
          case AnalyzedDocument.Numbers(long[] numbers) ->
              Arrays.stream(numbers)
                  .forEach(number -> words.add(RequiredTerms.keyOfNumber(name, number)));
        }
        fieldsUsed = Math.max(fieldsUsed, i + 1);
      }
    }

    private void addTokens(String field, TokenList tokens) {
      int[] keys = new int[tokens.length()];
      var term = new BytesRef();
      for (int i = 0; i < keys.length; i++) {
        keys[i] = RequiredTerms.keyOfWord(field, tokens.textOf(i, term));
        words.add(keys[i]);
        if (term.length >= RequiredTerms.PREFIX_BYTES) {
          words.add(RequiredTerms.keyOfPrefix(field, term));
        }
      }
      // The tokens of the position before the one at hand are those from the first to the second.
      int before = 0;
      int here = 0;
      int shift = 0;
      for (int entry : tokens.rowOf(IntStream.range(0, keys.length).toArray())) {
        if (entry < 0) {
          shift = TokenList.shiftOf(entry);
          continue;
        }
        if (shift >= 0) {
          before = shift == 0 ? here : entry;
          here = entry;
        }
        for (int i = before; i < here && pairs.size() <= MAX_KEYS; i++) {
          pairs.add(RequiredTerms.keyOfPair(keys[i], keys[entry]));
        }
        shift = 0;
      }
    }
  }
}
