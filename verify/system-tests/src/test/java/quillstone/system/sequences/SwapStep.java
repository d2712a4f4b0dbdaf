package quillstone.system.sequences;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** One request of a {@link SwapScenario}. Clients know only the name {@link #LIVE}. */
sealed interface SwapStep {
  /** An alias, or at first perhaps an index's own name. */
  String LIVE = "live";

  String call();

  default String body() {
    return "";
  }

  /** A client's request. No two have the same {@code n}, and later ones have a higher. */
  record Write(Verb verb, int id, long n) implements SwapStep {
    enum Verb {
      PUT,
      UPDATE,
      DELETE,
      TAKEDOWN
    }

    /** Every third id has external versions, which an update cannot give. */
    public Write {
      verb = verb == Verb.UPDATE && isExternal(id) ? Verb.PUT : verb;
    }

    private static boolean isExternal(int id) {
      return id % 3 == 2;
    }

    static boolean isEven(int id) {
      return id % 2 == 0;
    }

    boolean removes() {
      return verb == Verb.DELETE || verb == Verb.TAKEDOWN;
    }

    @Override
    public String call() {
      String version = isExternal(id) ? "?version_type=external&version=" + n : "";
      return switch (verb) {
        case PUT -> "PUT /@live/_doc/" + id + version;
        case UPDATE -> "POST /@live/_update/" + id;
        case DELETE -> "DELETE /@live/_doc/" + id + version;
        case TAKEDOWN -> "POST /@live/_takedown/" + id;
      };
    }

    @Override
    public String body() {
      return switch (verb) {
        case PUT -> "{'n':%d,'kind':'%s','note':'x'}".formatted(n, isEven(id) ? "even" : "odd");
        case UPDATE -> "{'doc':{'n':%d}}".formatted(n);
        case DELETE, TAKEDOWN -> "";
      };
    }
  }

  record Create(String index, boolean withAlias) implements SwapStep {
    @Override
    public String call() {
      return "PUT /@" + index;
    }

    @Override
    public String body() {
      return "{'settings':{'number_of_shards':%d},%s,'aliases':{%s}}"
          .formatted(1 + index.charAt(0) % 2, Namespace.MAPPINGS, withAlias ? "'@live':{}" : "");
    }
  }

  record Delete(String index) implements SwapStep {
    @Override
    public String call() {
      return "DELETE /@" + index;
    }
  }

  /** Gives the index an alias of its own, which shows only the even ids. */
  record Filter(String index) implements SwapStep {
    @Override
    public String call() {
      return "PUT /@%s/_alias/@even-%s".formatted(index, index);
    }

    @Override
    public String body() {
      return "{'filter':{'term':{'kind':'even'}}}";
    }
  }

  record Reindex(List<String> sources, String target, Kind kind) implements SwapStep {
    enum Kind {
      WHOLE,
      ONLY_NEW,
      UNTIL_CONFLICT,
      EXTERNAL,
      CANCELLED,
      SOME_FIELDS,
      QUERY,
      FILTERED_ALIAS,
      MAX_DOCS
    }

    /** Whether the operator has asked for a copy that may lack this document. */
    boolean mayLeaveOut(int id) {
      return kind == Kind.MAX_DOCS
          || ((kind == Kind.QUERY || kind == Kind.FILTERED_ALIAS) && !Write.isEven(id));
    }

    @Override
    public String call() {
      return "POST /_reindex"
          + (kind == Kind.CANCELLED ? "?wait_for_completion=false&requests_per_second=2" : "");
    }

    @Override
    public String body() {
      String form =
          switch (kind) {
            case WHOLE, FILTERED_ALIAS -> "'source':{%s},'dest':{%s}";
            case ONLY_NEW -> "'source':{%s},'dest':{%s,'op_type':'create'},'conflicts':'proceed'";
            case UNTIL_CONFLICT -> "'source':{%s},'dest':{%s,'op_type':'create'}";
            case EXTERNAL ->
                "'source':{%s},'dest':{%s,'version_type':'external'},'conflicts':'proceed'";
            case CANCELLED -> "'source':{%s,'size':1},'dest':{%s}";
            case SOME_FIELDS -> "'source':{%s,'_source':['n','kind']},'dest':{%s}";
            case QUERY -> "'source':{%s,'query':{'term':{'kind':'even'}}},'dest':{%s}";
            case MAX_DOCS -> "'source':{%s},'dest':{%s},'max_docs':2";
          };
      String start = kind == Kind.FILTERED_ALIAS ? "'@even-" : "'@";
      String from = sources.stream().map(name -> start + name + "'").collect(joining(","));
      return "{" + form.formatted("'index':[" + from + "]", "'index':'@" + target + "'") + "}";
    }
  }

  record Aliases(List<Action> actions, boolean waived) implements SwapStep {
    static Aliases swap(String from, String to) {
      return new Aliases(List.of(Change.REMOVE.of(from), Change.ADD.of(to)), false);
    }

    @Override
    public String call() {
      return "POST /_aliases" + (waived ? "?catch_up=false" : "");
    }

    @Override
    public String body() {
      return actions.stream()
          .map(action -> action.change.json.formatted(action.index))
          .collect(joining(",", "{'actions':[", "]}"));
    }
  }

  /** Gives the index a second alias, which no client uses. */
  record Stage(String index) implements SwapStep {
    @Override
    public String call() {
      return "PUT /@%s/_alias/@staging".formatted(index);
    }
  }

  /** Moves the clients' name one way, and that alias the other. */
  record Trade(String from, String to) implements SwapStep {
    @Override
    public String call() {
      return "POST /_aliases";
    }

    @Override
    public String body() {
      return """
          {'actions':[{'remove':{'index':'@%1$s','alias':'@live'}},{'add':{'index':'@%2$s','alias':'@live'}},
          {'remove':{'index':'@%2$s','alias':'@staging'}},{'add':{'index':'@%1$s','alias':'@staging'}}]}"""
          .formatted(from, to);
    }
  }

  record Action(Change change, String index) {
    @Override
    public String toString() {
      return change + " " + index;
    }
  }

  enum Change {
    ADD("{'add':{'index':'@%s','alias':'@live'}}"),
    ADD_WRITING("{'add':{'index':'@%s','alias':'@live','is_write_index':true}}"),
    ADD_READING("{'add':{'index':'@%s','alias':'@live','is_write_index':false}}"),
    REMOVE("{'remove':{'index':'@%s','alias':'@live'}}"),
    REMOVE_INDEX("{'remove_index':{'index':'@%s'}}");

    private final String json;

    Change(String json) {
      this.json = json;
    }

    Action of(String index) {
      return new Action(this, index);
    }
  }
}
