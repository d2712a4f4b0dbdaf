package quillstone.consensus;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.none;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;

/**
 * Makes calls on the files under a folder fail. Ratis takes no file system but the default one, so
 * this changes the JDK's own classes.
 */
final class FailingFiles implements AutoCloseable {
  /** A kind of call, by the names of the JDK's methods. */
  enum Call {
    READ("read"),
    WRITE("write|truncate"),
    FSYNC("force"),
    RENAME("move"),
    UNLINK("delete|deleteIfExists");

    private final String methods;

    Call(String methods) {
      this.methods = methods;
    }
  }

  /** The JDK's classes cannot see ours, so they find the rule among the system's properties. */
  private static final String RULE = "quillstone.failing-files";

  private static final List<FailingFiles> ACTIVE = new CopyOnWriteArrayList<>();

  static {
    BiPredicate<String, String> rule =
        (method, path) -> ACTIVE.stream().anyMatch(fault -> fault.strikes(method, path));
    System.getProperties().put(RULE, rule);
    var onChannel = isPublic().and(namedOneOf("read", "write", "truncate", "force"));
    var onName = namedOneOf("move", "delete", "deleteIfExists");
    new AgentBuilder.Default()
        .disableClassFormatChanges()
        .with(AgentBuilder.RedefinitionStrategy.RETRANSFORMATION)
        .ignore(none())
        .type(namedOneOf("sun.nio.ch.FileChannelImpl"))
        .transform((type, _, _, _, _) -> type.visit(Advice.to(OnChannel.class).on(onChannel)))
        .type(namedOneOf("java.nio.file.Files"))
        .transform((type, _, _, _, _) -> type.visit(Advice.to(OnName.class).on(onName)))
        .installOn(ByteBuddyAgent.install());
  }

  private final String folder;
  private final Call call;
  private final Predicate<String> fails;

  /** The predicate is asked at each such call, and is given the file's path. */
  FailingFiles(Path folder, Call call, Predicate<String> fails) {
    this.folder = folder + "/";
    this.call = call;
    this.fails = fails;
    ACTIVE.add(this);
  }

  @Override
  public void close() {
    ACTIVE.remove(this);
  }

  private boolean strikes(String method, String path) {
    return (path + "/").startsWith(folder) && method.matches(call.methods) && fails.test(path);
  }

  static final class OnChannel {
    private OnChannel() {}

    @Advice.OnMethodEnter
    @SuppressWarnings("unchecked")
    static void enter(@Advice.Origin("#m") String method, @Advice.FieldValue("path") String path)
        throws IOException {
      if (((BiPredicate<String, String>) System.getProperties().get(RULE)).test(method, path)) {
        throw new IOException("Input/output error");
      }
    }
  }

  static final class OnName {
    private OnName() {}

    @Advice.OnMethodEnter
    @SuppressWarnings("unchecked")
    static void enter(@Advice.Origin("#m") String method, @Advice.Argument(0) Path path)
        throws IOException {
      if (((BiPredicate<String, String>) System.getProperties().get(RULE))
          .test(method, path.toString())) {
        throw new IOException("Input/output error");
      }
    }
  }
}
