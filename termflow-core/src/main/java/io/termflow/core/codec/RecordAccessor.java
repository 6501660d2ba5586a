package io.termflow.core.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import io.termflow.core.TermflowException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes records of one class apart and constructs them. Implementations are generated, because
 * reflection makes every JVM specialize and compile method handles for each component.
 */
public abstract class RecordAccessor {
  protected RecordAccessor() {}

  /** Stores the components of {@code record} in {@code components}, with primitives boxed. */
  public abstract void copyComponents(Object record, @Nullable Object[] components);

  public abstract Object createRecord(@Nullable Object[] components);

  static RecordAccessor generateAccessor(Class<?> type) {
    ClassDesc superclass = describeClass(RecordAccessor.class);
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(type.getName() + "Accessor"),
                builder ->
                    builder
                        .withSuperclass(superclass)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(superclass, INIT_NAME, MTD_void)
                                    .return_())
                        .withMethodBody(
                            "copyComponents",
                            MethodTypeDesc.of(CD_void, CD_Object, CD_Object.arrayType()),
                            ClassFile.ACC_PUBLIC,
                            code -> generateCopy(code, type))
                        .withMethodBody(
                            "createRecord",
                            MethodTypeDesc.of(CD_Object, CD_Object.arrayType()),
                            ClassFile.ACC_PUBLIC,
                            code -> generateCreation(code, type)));
    try {
      Class<?> generated =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(classFile, true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass();
      return (RecordAccessor) generated.getConstructor().newInstance();
    } catch (ReflectiveOperationException failure) {
      throw TermflowException.from(failure);
    }
  }

  private static void generateCopy(CodeBuilder code, Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    for (int index = 0; index < components.length; index++) {
      Class<?> componentType = components[index].getType();
      code.aload(2)
          .loadConstant(index)
          .aload(1)
          .checkcast(describeClass(type))
          .getfield(describeClass(type), components[index].getName(), describeClass(componentType));
      if (componentType.isPrimitive()) {
        code.invokestatic(
            describeBoxedClass(componentType),
            "valueOf",
            MethodTypeDesc.of(describeBoxedClass(componentType), describeClass(componentType)));
      }
      code.aastore();
    }
    code.return_();
  }

  private static void generateCreation(CodeBuilder code, Class<?> type) {
    List<ClassDesc> parameters = new ArrayList<>();
    code.new_(describeClass(type)).dup();
    for (RecordComponent component : type.getRecordComponents()) {
      Class<?> componentType = component.getType();
      code.aload(1)
          .loadConstant(parameters.size())
          .aaload()
          .checkcast(describeBoxedClass(componentType));
      if (componentType.isPrimitive()) {
        code.invokevirtual(
            describeBoxedClass(componentType),
            componentType.getName() + "Value",
            MethodTypeDesc.of(describeClass(componentType)));
      }
      parameters.add(describeClass(componentType));
    }
    code.invokespecial(describeClass(type), INIT_NAME, MethodTypeDesc.of(CD_void, parameters))
        .areturn();
  }

  private static ClassDesc describeClass(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  private static ClassDesc describeBoxedClass(Class<?> type) {
    return describeClass(MethodType.methodType(type).wrap().returnType());
  }
}
