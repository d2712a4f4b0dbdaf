package quillstone.system.harness;

import com.sun.net.httpserver.HttpHandler;

/** What a stand-in for a cluster must answer before {@code load} sends it anything. */
public final class MappingAnswer {
  private MappingAnswer() {}

  public static HttpHandler withTextField(String name) {
    var described = Http.JSON.createObjectNode();
    described.withObject("/archive/mappings/properties/" + name).put("type", "text");
    return exchange -> {
      try (exchange) {
        byte[] body = Http.JSON.writeValueAsBytes(described);
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      }
    };
  }
}
