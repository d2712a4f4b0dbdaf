package quillstone.microbench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quillstone.model.cluster.ShardSet;
import quillstone.model.search.Task;

/**
 * The ranker of release b975c48, freshly loaded with the live documents, and given no floor. Its
 * classes have the names of today's, so they get a class loader of their own.
 */
final class ReleasedIndex implements Contender {
  private final ClassLoader loader;
  private final Object shards;
  private final Object snapshot;
  private final Method rank;
  private final Method score;

  /** Takes a checkout of that release in which {@code bin/quillstone} has been run. */
  ReleasedIndex(Path checkout, Workload workload) throws IOException {
    var jars = new ArrayList<URL>();
    try (Stream<Path> files = Files.list(checkout.resolve("clients/cli/target/lib"))) {
      for (Path jar : files.toList()) {
        jars.add(jar.toUri().toURL());
      }
    }
    loader = new URLClassLoader(jars.toArray(new URL[0]), ClassLoader.getPlatformClassLoader());
    shards = call(method("model.cluster.ShardSet", "range", 2), null, 0, workload.shards());
    rank = method("postings.PostingsSnapshot", "rank", 3);
    score = method("postings.rank.Match", "score", 0);
    var pool = ForkJoinPool.commonPool();
    Object settings =
        call(method("postings.PostingsSettings", "standard", 1), null, Long.MAX_VALUE);
    Object postings =
        create(
            "postings.NodePostings", constant("model.schema.Mapping", "DEFAULT"), settings, pool);
    List<Object> stored =
        IntStream.range(0, workload.documents())
            .filter(number -> !workload.isDeleted(number))
            .boxed()
            .collect(Collectors.groupingBy(number -> workload.key(number).shard()))
            .values()
            .stream()
            .map(numbers -> storedDocuments(workload, numbers))
            .toList();
    Method load = method("postings.NodePostings", "load", 4);
    ((CompletableFuture<?>) requireNonNull(call(load, postings, shards, List.of(), stored, pool)))
        .join();
    var _ = call(method("postings.NodePostings", "awaitMerges", 0), postings);
    snapshot = requireNonNull(call(method("postings.NodePostings", "snapshot", 0), postings));
  }

  @Override
  public String name() {
    return "b975c48";
  }

  @Override
  public Supplier<@Nullable Answer> prepare(Task.Rank task, ShardSet ignored) {
    Object search =
        call(
            method("model.search.Search", "top", 3),
            null,
            translate(task.search().query()),
            task.search().limit(),
            constant("model.search.Fetch", "NOTHING"));
    Object own = create("model.search.Task$Rank", search, translate(task.statistics()), 0f);
    BooleanSupplier abandoned = () -> false;
    return () ->
        call(rank, snapshot, own, shards, abandoned) instanceof List<?> hits
            ? new Answer(hits.stream().map(hit -> (Float) call(score, hit)).toList(), 0)
            : null;
  }

  private Object storedDocuments(Workload workload, List<Integer> numbers) {
    Method label = method("postings.segment.Label", "of", 2);
    InvocationHandler handler =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "size" -> numbers.size();
              case "isWanted" -> true;
              case "label" ->
                  call(
                      label,
                      null,
                      translate(workload.key(numbers.get((int) arguments[0]))),
                      new byte[0]);
              case "source" -> workload.source(numbers.get((int) arguments[0]));
              default -> throw new UnsupportedOperationException(method.getName());
            };
    return Proxy.newProxyInstance(
        loader, new Class<?>[] {type("postings.load.StoredDocuments")}, handler);
  }

  /** A copy in which each record is that release's of the same name. */
  private @Nullable Object translate(@Nullable Object value) {
    return switch (value) {
      case List<?> list -> list.stream().map(this::translate).toList();
      case Map<?, ?> map -> {
        var copy = new HashMap<@Nullable Object, @Nullable Object>();
        map.forEach((key, each) -> copy.put(translate(key), translate(each)));
        yield copy;
      }
      case Record record ->
          create(
              record.getClass().getName().substring("quillstone.".length()),
              Arrays.stream(record.getClass().getRecordComponents())
                  .map(RecordComponent::getAccessor)
                  .map(accessor -> translate(call(accessor, record)))
                  .toArray());
      case null, default -> value;
    };
  }

  private Class<?> type(String name) {
    return reflect(() -> loader.loadClass("quillstone." + name));
  }

  private Method method(String type, String name, int parameters) {
    return Arrays.stream(type(type).getMethods())
        .filter(method -> method.getName().equals(name) && method.getParameterCount() == parameters)
        .findFirst()
        .orElseThrow();
  }

  private Object constant(String type, String name) {
    return reflect(() -> type(type).getField(name).get(null));
  }

  private Object create(String type, @Nullable Object... arguments) {
    var constructor =
        Arrays.stream(type(type).getConstructors())
            .filter(each -> each.getParameterCount() == arguments.length)
            .findFirst()
            .orElseThrow();
    return reflect(() -> constructor.newInstance(arguments));
  }

  private static Object call(Method method, @Nullable Object on, @Nullable Object... arguments) {
    return reflect(() -> method.invoke(on, arguments));
  }

  private interface Reflection<T> {
    T run() throws ReflectiveOperationException;
  }

  private static <T> T reflect(Reflection<T> reflection) {
    try {
      return reflection.run();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the checkout is not of b975c48, or its ranker failed", e);
    }
  }
}
