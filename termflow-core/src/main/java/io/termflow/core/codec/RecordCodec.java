package io.termflow.core.codec;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binary encoding of messages, plans and stored records, derived from their declared types.
 *
 * <p>Supported are records, sealed interfaces of records, enums, List, Map, String, boolean, int,
 * long, double, byte[], long[] and {@link Batch}; any component may be null. Subtypes and enum
 * constants are identified by a hash of their simple name. Adding one is therefore compatible,
 * while renaming one or changing a record's components changes the format.
 */
public final class RecordCodec {
  private interface Codec {
    void write(ByteWriter output, Object value) throws ReflectiveOperationException;

    Object read(ByteReader input) throws ReflectiveOperationException;
  }

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          if (type.isEnum()) {
            return new EnumCodec(type);
          } else if (type.isRecord() && type != Batch.class) {
            return new ComponentCodec(type);
          }
          return type.isSealed() ? new SubtypeCodec(type) : Scalar.forType(type);
        }
      };

  private RecordCodec() {}

  public static <T> byte[] encode(Class<T> type, T value) {
    ByteWriter output = new ByteWriter(256);
    write(output, type, value);
    return output.toByteArray();
  }

  public static <T> T decode(Class<T> type, byte[] bytes) {
    return read(new ByteReader(bytes), type);
  }

  public static <T> void write(ByteWriter output, Class<T> type, T value) {
    try {
      CODECS.get(type).write(output, value);
    } catch (ReflectiveOperationException failure) {
      throw TermflowException.from(failure);
    }
  }

  public static <T> T read(ByteReader input, Class<T> type) {
    try {
      return type.cast(CODECS.get(type).read(input));
    } catch (ReflectiveOperationException failure) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED, "cannot decode " + type.getSimpleName(), failure);
    }
  }

  /** Resolves classes on use, because types may be recursive. */
  private static Codec getCodec(Type type) {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType() == List.class) {
        return new ListCodec(getCodec(arguments[0]));
      } else if (generic.getRawType() == Map.class) {
        return new MapCodec(getCodec(arguments[0]), getCodec(arguments[1]));
      }
      return getCodec(generic.getRawType());
    }
    return new LazyCodec((Class<?>) type);
  }

  private static <T> T lookUpTag(Map<Integer, T> targets, int tag) {
    T target = targets.get(tag);
    if (target == null) {
      throw new TermflowException(SqlState.DATA_CORRUPTED, "encoded data has unknown tag " + tag);
    }
    return target;
  }

  private static final class LazyCodec implements Codec {
    private final Class<?> type;

    LazyCodec(Class<?> type) {
      this.type = type;
    }

    @Override
    public void write(ByteWriter output, Object value) throws ReflectiveOperationException {
      CODECS.get(type).write(output, value);
    }

    @Override
    public Object read(ByteReader input) throws ReflectiveOperationException {
      return CODECS.get(type).read(input);
    }
  }

  private enum Scalar implements Codec {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING,
    BYTES,
    LONGS,
    BATCH;

    static Scalar forType(Class<?> type) {
      return switch (type.getSimpleName()) {
        case "boolean", "Boolean" -> BOOLEAN;
        case "int", "Integer" -> INT;
        case "long", "Long" -> LONG;
        case "double", "Double" -> DOUBLE;
        case "String" -> STRING;
        case "byte[]" -> BYTES;
        case "long[]" -> LONGS;
        case "Batch" -> BATCH;
        default -> throw new IllegalArgumentException("no encoding for " + type);
      };
    }

    @Override
    public void write(ByteWriter output, Object value) {
      switch (this) {
        case BOOLEAN -> output.writeByte((Boolean) value ? 1 : 0);
        case INT, LONG -> output.writeVarLong(((Number) value).longValue());
        case DOUBLE -> output.writeLong(Double.doubleToRawLongBits((Double) value));
        case STRING -> output.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8));
        case BYTES -> output.writeBytes((byte[]) value);
        case LONGS -> {
          long[] values = (long[]) value;
          output.writeVarLong(values.length);
          BatchCodec.writeLongs(output, values, values.length);
        }
        case BATCH -> BatchCodec.writeBatch(output, (Batch) value);
      }
    }

    @Override
    public Object read(ByteReader input) {
      return switch (this) {
        case BOOLEAN -> input.readByte() != 0;
        case INT -> input.readVarInt();
        case LONG -> input.readVarLong();
        case DOUBLE -> Double.longBitsToDouble(input.readLong());
        case STRING -> new String(input.readBytes(), StandardCharsets.UTF_8);
        case BYTES -> input.readBytes();
        case LONGS -> BatchCodec.readLongs(input, input.readVarInt());
        case BATCH -> BatchCodec.readBatch(input);
      };
    }
  }

  private record ListCodec(Codec elementCodec) implements Codec {
    @Override
    public void write(ByteWriter output, Object value) throws ReflectiveOperationException {
      List<?> elements = (List<?>) value;
      output.writeVarLong(elements.size());
      for (Object element : elements) {
        elementCodec.write(output, element);
      }
    }

    @Override
    public Object read(ByteReader input) throws ReflectiveOperationException {
      int size = input.readVarInt();
      List<Object> elements = new ArrayList<>(Math.min(size, input.getRemaining()));
      for (int index = 0; index < size; index++) {
        elements.add(elementCodec.read(input));
      }
      return elements;
    }
  }

  private record MapCodec(Codec keyCodec, Codec valueCodec) implements Codec {
    @Override
    public void write(ByteWriter output, Object value) throws ReflectiveOperationException {
      Map<?, ?> entries = (Map<?, ?>) value;
      output.writeVarLong(entries.size());
      for (Map.Entry<?, ?> entry : entries.entrySet()) {
        keyCodec.write(output, entry.getKey());
        valueCodec.write(output, entry.getValue());
      }
    }

    @Override
    public Object read(ByteReader input) throws ReflectiveOperationException {
      Map<Object, Object> entries = new LinkedHashMap<>();
      for (int remaining = input.readVarInt(); remaining > 0; remaining--) {
        entries.put(keyCodec.read(input), valueCodec.read(input));
      }
      return entries;
    }
  }

  private static final class EnumCodec implements Codec {
    private final Map<Integer, Object> constants = new HashMap<>();

    EnumCodec(Class<?> type) {
      for (Object constant : requireNonNull(type.getEnumConstants())) {
        Checks.checkState(
            constants.put(((Enum<?>) constant).name().hashCode(), constant) == null,
            "duplicate tag in " + type);
      }
    }

    @Override
    public void write(ByteWriter output, Object value) {
      output.writeInt(((Enum<?>) value).name().hashCode());
    }

    @Override
    public Object read(ByteReader input) {
      return lookUpTag(constants, input.readInt());
    }
  }

  private static final class SubtypeCodec implements Codec {
    private final Map<Integer, Class<?>> subtypes = new HashMap<>();

    SubtypeCodec(Class<?> type) {
      addSubtypes(type);
    }

    private void addSubtypes(Class<?> type) {
      if (type.isSealed()) {
        for (Class<?> subtype : type.getPermittedSubclasses()) {
          addSubtypes(subtype);
        }
      } else {
        Class<?> previous = subtypes.put(type.getSimpleName().hashCode(), type);
        Checks.checkState(previous == null || previous == type, "duplicate tag of " + type);
      }
    }

    @Override
    public void write(ByteWriter output, Object value) throws ReflectiveOperationException {
      output.writeInt(value.getClass().getSimpleName().hashCode());
      CODECS.get(value.getClass()).write(output, value);
    }

    @Override
    public Object read(ByteReader input) throws ReflectiveOperationException {
      return CODECS.get(lookUpTag(subtypes, input.readInt())).read(input);
    }
  }

  /** Encodes a record as a bit mask of its null components, followed by the others. */
  private static final class ComponentCodec implements Codec {
    private final Constructor<?> constructor;
    private final Field[] fields;
    private final Codec[] codecs;

    ComponentCodec(Class<?> type) {
      RecordComponent[] components = type.getRecordComponents();
      Class<?>[] parameterTypes = new Class<?>[components.length];
      fields = new Field[components.length];
      codecs = new Codec[components.length];
      try {
        for (int index = 0; index < components.length; index++) {
          parameterTypes[index] = components[index].getType();
          fields[index] = type.getDeclaredField(components[index].getName());
          fields[index].setAccessible(true);
          codecs[index] = getCodec(components[index].getGenericType());
        }
        constructor = type.getDeclaredConstructor(parameterTypes);
      } catch (ReflectiveOperationException failure) {
        throw TermflowException.from(failure);
      }
      constructor.setAccessible(true);
    }

    @Override
    public void write(ByteWriter output, Object value) throws ReflectiveOperationException {
      @Nullable Object[] components = new @Nullable Object[fields.length];
      long nullMask = 0;
      for (int index = 0; index < fields.length; index++) {
        components[index] = fields[index].get(value);
        nullMask |= components[index] == null ? 1L << index : 0;
      }
      output.writeVarLong(nullMask);
      for (int index = 0; index < fields.length; index++) {
        Object component = components[index];
        if (component != null) {
          codecs[index].write(output, component);
        }
      }
    }

    @Override
    public Object read(ByteReader input) throws ReflectiveOperationException {
      long nullMask = input.readVarLong();
      Object[] components = new Object[fields.length];
      for (int index = 0; index < fields.length; index++) {
        if ((nullMask >> index & 1) == 0) {
          components[index] = codecs[index].read(input);
        }
      }
      return constructor.newInstance(components);
    }
  }
}
