package quillstone.node;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import quillstone.api.index.AutoCreation;
import quillstone.api.input.Options;
import quillstone.api.search.SearchDefaults;
import quillstone.control.ControlSettings;
import quillstone.control.Operator;
import quillstone.control.placement.PlacementSettings;
import quillstone.http.Access;
import quillstone.http.AllowedOrigins;
import quillstone.http.ApiException;
import quillstone.http.Request;
import quillstone.http.Response;
import quillstone.http.Route;

/** {@code /_cluster/settings}, in OpenSearch's form. The controllers keep them. */
record SettingsApi(Operator operator) {
  private static final String PATH = "/_cluster/settings";
  private static final List<String> NAMES =
      Stream.of(
              SearchDefaults.NAMES,
              List.of(AutoCreation.SETTING, AllowedOrigins.SETTING),
              PlacementSettings.NAMES)
          .flatMap(Collection::stream)
          .toList();

  List<Route> routes() {
    return List.of(
        Route.of("GET", PATH, Access.READ, this::show).orWith(Access.ADMIN).taking("flat_settings"),
        Route.of("PUT", PATH, Access.ADMIN, this::change).taking("flat_settings"));
  }

  private CompletableFuture<Response> show(Request request) {
    boolean flat = request.parameters().flag("flat_settings", false);
    return MembershipApi.answer(
        operator.settings(), settings -> Response.json(200, json -> write(json, settings, flat)));
  }

  private CompletableFuture<Response> change(Request request) {
    boolean flat = request.parameters().flag("flat_settings", false);
    Options body = Options.parse("settings", request.body());
    if (!body.object("transient").otherKeys().isEmpty()) {
      throw ApiException.badRequest("[transient] settings are not supported: use [persistent]");
    }
    Options given = Options.of("persistent", body.requiredNode("persistent")).flattened();
    body.finish();
    var values = new TreeMap<String, String>();
    var reset = new ArrayList<String>();
    for (String name : given.otherKeys()) {
      if (!NAMES.contains(name)) {
        throw ApiException.badRequest("there is no setting [%s], only %s".formatted(name, NAMES));
      }
      String value = given.text(name);
      if (value == null) {
        reset.add(name);
      } else {
        values.put(name, value);
      }
    }
    var _ = SearchDefaults.of(given);
    var _ = AllowedOrigins.of(given);
    try {
      var _ = PlacementSettings.of(values, ControlSettings.DEFAULT);
    } catch (IllegalArgumentException bad) {
      throw ApiException.badRequest(String.valueOf(bad.getMessage()));
    }
    return MembershipApi.answer(
        operator.onBehalfOf(MembershipApi.requester(request)).configure(values, reset),
        _ ->
            Response.json(
                200,
                json -> {
                  json.writeBooleanField("acknowledged", true);
                  write(json, values, flat);
                }));
  }

  private static void write(JsonGenerator json, Map<String, String> settings, boolean flat)
      throws IOException {
    ObjectNode tree = JsonNodeFactory.instance.objectNode();
    settings.forEach(
        (name, value) -> {
          int dot = flat ? -1 : name.lastIndexOf('.');
          ObjectNode parent =
              dot < 0 ? tree : tree.withObject("/" + name.substring(0, dot).replace('.', '/'));
          parent.put(name.substring(dot + 1), value);
        });
    Response.writeRawField(json, "persistent", tree.toString().getBytes(StandardCharsets.UTF_8));
    json.writeObjectFieldStart("transient");
    json.writeEndObject();
  }
}
