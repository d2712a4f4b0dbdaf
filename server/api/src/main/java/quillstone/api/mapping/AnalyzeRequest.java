package quillstone.api.mapping;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TypeAttribute;
import quillstone.analysis.AnalyzerSpec;
import quillstone.analysis.InvalidValueException;
import quillstone.analysis.Rescans;
import quillstone.analysis.ThirdReading;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.http.Response;
import quillstone.model.schema.Analyzers;
import quillstone.model.schema.Mapping;

/** {@code _analyze}: the terms that an analyzer makes of a text. */
public final class AnalyzeRequest {
  private static final int MAX_TOKENS = 10_000;
  private static final int MAX_CHARS = 100_000;
  private static final int MAX_TERM_CHARS = 1_000_000;
  private static final int MAX_WAITING = 32;
  private static final long TOKEN_BYTES = 100;

  /** Any reader may send a costly analyzer, so all share one thread, which serves nothing else. */
  private static final Executor ONE_THREAD =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_WAITING),
          Thread.ofPlatform().name("analyze").daemon().factory(),
          (_, _) -> {
            throw ApiException.overloaded("too many requests wait to be analyzed");
          });

  private record Token(String term, int start, int end, String type, int position, int length) {}

  private final Mapping mapping;
  private final Options body;
  private final List<Token> tokens = new ArrayList<>();
  private int position = -1;
  private int offset;
  private int termChars;

  private AnalyzeRequest(Mapping mapping, Options body) {
    this.mapping = mapping;
    this.body = body;
  }

  public static CompletableFuture<Response> answer(Mapping mapping, Options body) {
    return CompletableFuture.supplyAsync(new AnalyzeRequest(mapping, body)::run, ONE_THREAD);
  }

  private Response run() {
    List<String> texts = body.texts("text");
    if (texts.isEmpty()
        || texts.stream().mapToInt(text -> text.length() + 1).sum() > MAX_CHARS + 1) {
      throw ApiException.badRequest(
          "[text] is required, with at most " + MAX_CHARS + " characters");
    }
    var _ = body.choice("explain", "false");
    try (Analyzer analyzer = AnalyzerSpec.build(definition())) {
      body.finish();
      Rescans.runCharged(MAX_CHARS, () -> texts.forEach(text -> add(analyzer, text)));
    } catch (InvalidValueException e) {
      throw ApiException.badRequest("cannot analyze: " + e.getMessage());
    }
    return Response.json(200, this::write).expecting(TOKEN_BYTES * tokens.size() + termChars);
  }

  private String definition() {
    var settings = AnalysisSettings.of(mapping);
    ObjectNode parts = JsonNodeFactory.instance.objectNode();
    for (String kind : List.of("tokenizer", "char_filter", "filter")) {
      if (body.node(kind) != null) {
        parts.set(kind, body.node(kind));
      }
    }
    if (!parts.isEmpty()) {
      parts.putIfAbsent("tokenizer", parts.textNode("keyword"));
      return settings.resolved(AnalysisSettings.ANALYZER, parts);
    }
    String field = body.text("field");
    for (String kind : List.of(AnalysisSettings.ANALYZER, AnalysisSettings.NORMALIZER)) {
      if (body.node(kind) != null) {
        return settings.definition(kind, body.required(kind));
      }
    }
    if (field == null) {
      boolean hasOwn = settings.defines(AnalysisSettings.ANALYZER, "default");
      return settings.definition(AnalysisSettings.ANALYZER, hasOwn ? "default" : "standard");
    }
    return definitionOf(field);
  }

  private String definitionOf(String name) {
    Mapping.Field field = mapping.field(name);
    if (field == null || !field.type().isTextual()) {
      throw ApiException.badRequest("[" + name + "] is no text or keyword field that is indexed");
    }
    AnalyzerSpec own = field.analyzer();
    if (own != null) {
      return own.definition();
    }
    String type =
        field.type() == Mapping.Type.TEXT ? FieldJson.nameOf(field.analysis()) : "keyword";
    String builtIn = JsonNodeFactory.instance.objectNode().put("type", type).toString();
    return field.analysis() == Mapping.Analysis.FOLDED ? ThirdReading.marked(builtIn) : builtIn;
  }

  private void add(Analyzer analyzer, String text) {
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var term = stream.addAttribute(CharTermAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var type = stream.addAttribute(TypeAttribute.class);
      var step = stream.addAttribute(PositionIncrementAttribute.class);
      var length = stream.addAttribute(PositionLengthAttribute.class);
      stream.reset();
      while (stream.incrementToken()) {
        termChars += term.length();
        if (tokens.size() == MAX_TOKENS || termChars > MAX_TERM_CHARS) {
          throw new InvalidValueException(
              "it gives over %d terms, or %d characters".formatted(MAX_TOKENS, MAX_TERM_CHARS));
        }
        position += step.getPositionIncrement();
        tokens.add(
            new Token(
                term.toString(),
                offset + offsets.startOffset(),
                offset + offsets.endOffset(),
                type.type(),
                position,
                length.getPositionLength()));
      }
      stream.end();
      position += step.getPositionIncrement() + Analyzers.POSITION_GAP;
      offset += text.length() + 1;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("tokens");
    for (Token token : tokens) {
      json.writeStartObject();
      json.writeStringField("token", token.term);
      json.writeNumberField("start_offset", token.start);
      json.writeNumberField("end_offset", token.end);
      json.writeStringField("type", token.type);
      json.writeNumberField("position", token.position);
      if (token.length > 1) {
        json.writeNumberField("positionLength", token.length);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
