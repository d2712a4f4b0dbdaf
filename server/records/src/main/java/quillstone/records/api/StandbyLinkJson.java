package quillstone.records.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.regex.Pattern;
import quillstone.api.input.Names;
import quillstone.api.input.Options;
import quillstone.http.ApiException;
import quillstone.model.schema.Standby;

/** A link to a standby, as a request gives it and an answer shows it. */
public final class StandbyLinkJson {
  private static final int MAX_URLS = 32;
  private static final int MAX_CHARS = 32 << 10;
  private static final Pattern ID = Pattern.compile("[0-9a-z-]{1,64}");
  private static final Pattern KEY = Pattern.compile("\\p{Graph}*");
  private static final Pattern SECURE = Pattern.compile("https://[\\w.:\\[\\]-]+/?");
  private static final Pattern LOOPBACK =
      Pattern.compile("http://(localhost|127(\\.[0-9]{1,3}){3}|\\[::1])(:[0-9]{1,5})?/?");

  private StandbyLinkJson() {}

  /** Throws a 400 unless these are URLs over which takedowns and a key may travel. */
  public static List<String> requireSafe(List<String> urls) {
    if (urls.isEmpty() || urls.size() > MAX_URLS) {
      throw ApiException.badRequest("a link has 1 to %d URLs".formatted(MAX_URLS));
    }
    for (String url : urls) {
      if (!SECURE.matcher(url).matches() && !LOOPBACK.matcher(url).matches()) {
        throw ApiException.badRequest(
            "a standby's URL is like https://host:9400. Plain http is only for loopback");
      }
    }
    return urls;
  }

  static Standby.Link parse(Options json) {
    var link =
        new Standby.Link(
            requireSafe(json.texts("urls")),
            json.text("ca", ""),
            json.text("api_key", ""),
            json.required("cluster_uuid"),
            Names.requireIndexName(json.required("index")),
            json.required("index_uuid"));
    json.finish();
    if (!ID.matcher(link.cluster()).matches() || !ID.matcher(link.indexUuid()).matches()) {
      throw ApiException.badRequest("[cluster_uuid] or [index_uuid] is not what a cluster gives");
    }
    if (link.chars() > MAX_CHARS || !KEY.matcher(link.key()).matches()) {
      throw ApiException.badRequest(
          "a link has at most %d characters, and its [api_key] is one word".formatted(MAX_CHARS));
    }
    return link;
  }

  static ObjectNode withoutSecrets(Standby.Link link) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    link.urls().forEach(json.putArray("urls")::add);
    return json.put("cluster_uuid", link.cluster())
        .put("index", link.index())
        .put("index_uuid", link.indexUuid());
  }
}
