package quillstone.analysis;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Loads its own copy of the analyzers and their libraries, which counts the work that they really
 * do: a step for each turn of a loop, and for every few elements that are moved. For one thread.
 */
public final class StepCounter extends ClassLoader {
  private static final ClassDesc SELF = ClassDesc.of(StepCounter.class.getName());
  private static final int MOVED_PER_STEP = 16;

  private static long steps;

  private final ClassFile files =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.defaultResolver()
                  .orElse(ClassHierarchyResolver.ofResourceParsing(getParent()))
                  .cached()));

  StepCounter() {
    super(StepCounter.class.getClassLoader());
  }

  static long stepsOf(Runnable work) {
    long before = steps;
    work.run();
    return steps - before;
  }

  public static void step() {
    steps++;
  }

  public static void arraycopy(Object from, int start, Object to, int place, int length) {
    steps += length / MOVED_PER_STEP;
    System.arraycopy(from, start, to, place, length);
  }

  /** Stands in for an edit that moves the rest of the text. */
  public static StringBuilder replace(StringBuilder text, int start, int end, String other) {
    steps += end - start == other.length() ? 0 : (text.length() - start) / MOVED_PER_STEP;
    return text.replace(start, end, other);
  }

  public static StringBuilder deleteCharAt(StringBuilder text, int place) {
    return replace(text, place, place + 1, "");
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (name.startsWith(StepCounter.class.getName())
        || Stream.of(
                "quillstone.",
                "org.apache.lucene.",
                "org.tartarus.",
                "com.ibm.",
                "com.google.re2j.")
            .noneMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    Class<?> known = findLoadedClass(name);
    if (known != null) {
      return known;
    }
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] counting =
          files.transformClass(
              files.parse(in.readAllBytes()),
              ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(Counting::new)));
      return defineClass(name, counting, 0, counting.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static final class Counting implements CodeTransform {
    private final Set<Label> passed = new HashSet<>();

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      switch (element) {
        case LabelTarget target -> {
          passed.add(target.label());
          code.with(element);
        }
        case BranchInstruction branch when passed.contains(branch.target()) ->
            code.invokestatic(SELF, "step", MTD_void).with(element);
        case InvokeInstruction call when is(call, "java/lang/System", "arraycopy") ->
            code.invokestatic(SELF, "arraycopy", call.typeSymbol());
        case InvokeInstruction call
            when is(call, "java/lang/StringBuilder", "replace", "deleteCharAt") ->
            code.invokestatic(
                SELF,
                call.name().stringValue(),
                call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()));
        default -> code.with(element);
      }
    }

    private static boolean is(InvokeInstruction call, String owner, String... names) {
      return call.owner().name().equalsString(owner)
          && Stream.of(names).anyMatch(call.name()::equalsString);
    }
  }
}
