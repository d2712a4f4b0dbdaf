package quillstone.model.wire;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Generates the class that takes a record apart and builds it again, which reflection does at
 * several times the cost. The class decides nothing. For {@code R(A a, @Added B b, C c)} it is:
 *
 * <pre>{@code
 * void write(WireWriter out, R r) { A.write(out, r.a()); C.write(out, r.c()); B.write(out, r.b()); }
 *
 * R read(WireReader in) {
 *   Object a = A.read(in), c = C.read(in);
 *   Object[] added = ADDED.read(in);
 *   return new R((A) a, (B) added[1], (C) c);
 * }
 * }</pre>
 */
final class RecordCodecGenerator {
  private static final ClassDesc CODEC = describe(Codec.class);
  private static final MethodTypeDesc WRITE =
      MethodTypeDesc.of(CD_void, describe(WireWriter.class), CD_Object);
  private static final MethodTypeDesc READ =
      MethodTypeDesc.of(CD_Object, describe(WireReader.class));

  // Local variables: the writer or reader, the record being written, and the first value read.
  private static final int WIRE = 1;
  private static final int RECORD = 2;
  private static final int VALUES = 2;

  private final ClassDesc record;
  private final RecordComponent[] components;
  private final List<Integer> required = new ArrayList<>();
  private final List<Integer> added = new ArrayList<>();

  private RecordCodecGenerator(Class<?> type) {
    record = describe(type);
    components = type.getRecordComponents();
    for (int i = 0; i < components.length; i++) {
      (components[i].isAnnotationPresent(Added.class) ? added : required).add(i);
    }
  }

  /**
   * Defines the class beside the record, where it may call a private constructor.
   *
   * @param codecs one for each component in order of declaration, and last the one that reads all
   *     added components into an array, each at its place among the components
   */
  @SuppressWarnings("unchecked")
  static Codec<Object> generate(Class<?> type, List<Codec<?>> codecs) {
    byte[] code = new RecordCodecGenerator(type).classFile(type.getName() + "$Codec");
    try {
      return (Codec<Object>)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClassWithClassData(code, codecs, true, ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot generate the codec of " + type, e);
    }
  }

  private byte[] classFile(String name) {
    return ClassFile.of()
        .build(
            ClassDesc.of(name),
            type ->
                type.withFlags(ACC_PUBLIC | ACC_FINAL)
                    .withInterfaceSymbols(CODEC)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody("write", WRITE, ACC_PUBLIC, this::write)
                    .withMethodBody("read", READ, ACC_PUBLIC, this::read));
  }

  private void write(CodeBuilder code) {
    required.forEach(index -> writeComponent(code, index));
    added.forEach(index -> writeComponent(code, index));
    code.return_();
  }

  private void writeComponent(CodeBuilder code, int index) {
    Class<?> type = components[index].getType();
    code.ldc(codec(index)).aload(WIRE).aload(RECORD).checkcast(record);
    code.invokevirtual(record, components[index].getName(), MethodTypeDesc.of(describe(type)));
    if (type.isPrimitive()) {
      code.invokestatic(boxed(type), "valueOf", MethodTypeDesc.of(boxed(type), describe(type)));
    }
    code.invokeinterface(CODEC, "write", WRITE);
  }

  private void read(CodeBuilder code) {
    int tail = components.length;
    required.forEach(index -> readValue(code, index));
    readValue(code, tail);
    code.new_(record).dup();
    for (int index = 0; index < components.length; index++) {
      if (required.contains(index)) {
        code.aload(VALUES + index);
      } else {
        code.aload(VALUES + tail).checkcast(CD_Object.arrayType()).loadConstant(index).aaload();
      }
      Class<?> type = components[index].getType();
      code.checkcast(boxed(type));
      if (type.isPrimitive()) {
        code.invokevirtual(boxed(type), type + "Value", MethodTypeDesc.of(describe(type)));
      }
    }
    var parameters = Arrays.stream(components).map(each -> describe(each.getType())).toList();
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, parameters)).areturn();
  }

  private static void readValue(CodeBuilder code, int index) {
    code.ldc(codec(index)).aload(WIRE).invokeinterface(CODEC, "read", READ).astore(VALUES + index);
  }

  /** As a constant, so that the compiler can inline the codec and leave numbers unboxed. */
  private static DynamicConstantDesc<?> codec(int index) {
    return DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, CODEC, index);
  }

  private static ClassDesc boxed(Class<?> type) {
    return describe(MethodType.methodType(type).wrap().returnType());
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
